#include "worker/storage/blob_service.h"

#include "base/system/activity.h"
#include "protocol/wire/blob_transfer.h"

namespace ferry {
namespace {

constexpr size_t kMaxWaitingCalls = 4096;

std::span<uint8_t> writable(std::string& text) {
  return {reinterpret_cast<uint8_t*>(text.data()), text.size()};
}

uint64_t memory_for(const pb::Request& request) {
  if (request.has_read_blob()) return bytes_in(request.read_blob());
  if (request.has_read_range()) return request.read_range().bytes();
  return request.write_blob().data().size();
}

// A blob of many chunks is checked only by its reader, who does not report damage to this worker.
// So the blob is scrubbed again after its last chunk has been read.
std::string read_chunk(BlobStore& blobs, const pb::ReadBlob& request) {
  const ScopedActivity doing(Activity::kLoading);
  const BlobId id = blob_id(request.blob());
  const uint64_t size = request.blob().bytes();
  if (const uint64_t real = blobs.find_size(id).value_or(size); real != size)
    throw BadInput("{} has {} bytes, and not {}", blobs.name_of(id), real, size);
  const uint64_t bytes = bytes_in(request);
  if (bytes == size) return std::string(text_of(blobs.read(id)));
  if (request.offset() + bytes >= size) blobs.scrub_again(id);
  std::string data(bytes, '\0');
  blobs.read_part(id, request.offset(), writable(data));
  return data;
}

pb::Response carry_out(BlobStore& blobs, const pb::Request& request) {
  pb::Response response;
  if (request.has_read_blob()) {
    response.set_data(read_chunk(blobs, request.read_blob()));
  } else if (request.has_read_range()) {
    const pb::ReadRange& range = request.read_range();
    if (range.bytes() > kBlobChunkBytes) throw BadInput("the range is more than a chunk");
    const BlobId id = blob_id(range.id());
    const Bytes data =
        blobs.read_range(id, range.offset(), bytes_in(range, blobs.find_size(id).value_or(0)));
    response.set_data(data.data(), data.size());
  } else {
    const pb::BlobChunk& chunk = request.write_blob();
    try {
      blobs.write_chunk(blob_id(chunk.blob()), chunk.blob().bytes(), chunk.offset(),
                        bytes_of(chunk.data()), request.reserve(),
                        {request.payer().artist(), request.payer().times_spare(),
                         request.payer().bytes_beside()});
    } catch (const OverShare& refusal) {
      response.set_error(refusal.what());
      response.set_is_over_share(true);
    } catch (const BadInput& refusal) {
      response.set_error(refusal.what());
      response.set_is_bad_chunk(true);
    }
  }
  return response;
}

}  // namespace

void BlobService::serve(pb::Request request, Endpoint::Respond respond) {
  if (request.has_read_blob() || request.has_read_range()) {
    if (chunk_reads_.size() >= kMaxWaitingCalls)
      return respond(error_response("too many reads are waiting"));
    chunk_reads_.push_back({std::move(request), std::move(respond)});
    start_waiting();
  } else if (request.has_write_blob() &&
             bytes_in_hand_ > context_.budget.sending + 8 * kBlobChunkBytes) {
    respond(error_response("too many writes are waiting"));
  } else {
    start({std::move(request), std::move(respond)});
  }
}

void BlobService::start(Call call) {
  const uint64_t bytes = memory_for(call.request);
  bytes_in_hand_ += bytes;
  context_.runtime.offload(
      Runtime::Pool::kDisk,
      [&blobs = context_.blobs, request = std::move(call.request)] {
        return carry_out(blobs, request);
      },
      [this, bytes, respond = std::move(call.respond)](Result<pb::Response> result) {
        bytes_in_hand_ -= bytes;
        respond(response_of(std::move(result)));
        start_waiting();
      });
}

void BlobService::start_waiting() {
  while (!chunk_reads_.empty()) {
    if (bytes_in_hand_ > context_.budget.sending / 2) return;
    // The last quarter of the link is left to rays and texture pages, for which paths are waiting.
    if (bytes_in_hand_ + context_.endpoint.transport().backlog() > context_.budget.sending / 4 * 3)
      break;
    start(std::move(chunk_reads_.front()));
    chunk_reads_.pop_front();
  }
  if (!chunk_reads_.empty()) next_look_.start(context_.runtime, 2ms, [this] { start_waiting(); });
}

}  // namespace ferry
