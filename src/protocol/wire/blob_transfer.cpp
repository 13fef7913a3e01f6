#include "protocol/wire/blob_transfer.h"

#include "store/blob_store.h"
#include "store/byte_stream.h"

namespace ferry {
namespace {

constexpr uint64_t kSmallChunksInAChunk = 8;

struct Download : std::enable_shared_from_this<Download> {
  Download(Endpoint& via, pb::BlobRef wanted) : endpoint(via), blob(std::move(wanted)) {}

  void try_next_source(const std::string& error) {
    while (next_source < route.sources.size() && !route.is_up(route.sources[next_source]))
      ++next_source;
    if (next_source == route.sources.size()) return done(error);
    ++next_source;
    requested = taken = 0;
    arrived.clear();
    request_more();
  }

  // A worker finds its own damage by scrubbing, but only a reader can find the store's.
  void give_up_on_source(const std::string& error) {
    const Address& source = route.sources[next_source - 1];
    if (is_in_the_store(source) && error == damaged_on_arrival(blob_id(blob)))
      report_doubt(endpoint, source, source);
    try_next_source(error);
  }

  void request_more() {
    const uint64_t chunks = max<uint64_t>(1, divide_up(blob.bytes(), chunk_bytes));
    for (; requested < min(chunks, taken + window); ++requested) {
      pb::Request request;
      *request.mutable_read_blob()->mutable_blob() = blob;
      request.mutable_read_blob()->set_offset(requested * chunk_bytes);
      if (route.is_in_small_chunks) request.mutable_read_blob()->set_most_bytes(chunk_bytes);
      request.mutable_read_blob()->set_depth(route.depth);
      const auto hear = [self = shared_from_this(), asked = next_source,
                         chunk = requested](pb::Response response) {
        if (asked != self->next_source) return;
        self->arrived[chunk] = std::move(response);
        if (chunk == self->taken) self->take_next();
      };
      endpoint.call(route.sources[next_source - 1], std::move(request), kChunkTimeout, hear);
    }
  }

  // Answers are dealt with in order, even failures, so the sink never has two calls under way.
  void take_next() {
    auto entry = arrived.extract(taken);
    if (!entry) return;
    pb::Response& response = entry.mapped();
    const uint64_t offset = taken * chunk_bytes;
    const uint64_t end = min(offset + chunk_bytes, blob.bytes());
    if (!response.error().empty()) return try_next_source(response.error());
    if (response.data().size() != end - offset)
      return try_next_source("a chunk has the wrong size");
    sink(offset, std::move(*response.mutable_data()),
         [self = shared_from_this(), end](const std::string& error) {
           if (!error.empty()) return self->give_up_on_source(error);
           if (end == self->blob.bytes()) return self->done("");
           ++self->taken;
           self->request_more();
           self->take_next();
         });
  }

  Endpoint& endpoint;
  pb::BlobRef blob;
  BlobRoute route;
  ChunkSink sink;
  TransferDone done;
  uint64_t window = 1;
  uint64_t chunk_bytes = kBlobChunkBytes;
  size_t next_source = 0;
  // These count chunks from the present source: those asked for, and those that the sink is done
  // with.
  uint64_t requested = 0;
  uint64_t taken = 0;
  std::map<uint64_t, pb::Response> arrived;
};

void upload_from(Endpoint& endpoint, const Address& to, const pb::BlobRef& name,
                 const std::shared_ptr<const Bytes>& blob, uint64_t offset,
                 const TransferDone& done) {
  const uint64_t end = min<uint64_t>(offset + kBlobChunkBytes, blob->size());
  pb::Request request;
  pb::BlobChunk& chunk = *request.mutable_write_blob();
  *chunk.mutable_blob() = name;
  chunk.set_offset(offset);
  chunk.set_data(blob->data() + offset, end - offset);
  endpoint.call(to, std::move(request), kChunkTimeout,
                [&endpoint, to, name, blob, end, done](const pb::Response& response) {
                  if (!response.error().empty() || end == blob->size())
                    return done(response.error());
                  upload_from(endpoint, to, name, blob, end, done);
                });
}

}  // namespace

void stream_blob(Endpoint& endpoint, const pb::BlobRef& blob, BlobRoute route, ChunkSink sink,
                 TransferDone done, uint32_t window) {
  const auto download = std::make_shared<Download>(endpoint, blob);
  download->route = std::move(route);
  download->window = window;
  if (download->route.is_in_small_chunks) {
    download->chunk_bytes /= kSmallChunksInAChunk;
    download->window *= kSmallChunksInAChunk / 2;
  }
  download->sink = std::move(sink);
  download->done = std::move(done);
  download->try_next_source(fmt::format("no worker that is up has blob {}", blob.id()));
}

void download_into(Endpoint& endpoint, const pb::BlobRef& blob, BlobRoute route, Bytes& bytes,
                   std::function<void()> on_chunk, TransferDone done) {
  const auto keep = [&runtime = endpoint.runtime(), &bytes, blob, on_chunk = std::move(on_chunk)](
                        uint64_t offset, const std::string& chunk, const TransferDone& resume) {
    bytes.reserve(blob.bytes());
    bytes.resize(offset);
    append(bytes, bytes_of(chunk));
    on_chunk();
    if (bytes.size() < blob.bytes()) return resume("");
    const auto check = [&bytes, blob] { return BlobId::of(bytes) == blob_id(blob); };
    const auto finish = [&bytes, id = blob_id(blob), resume](const Result<bool>& is_sound) {
      if (is_sound.value.value_or(false)) return resume("");
      bytes.clear();
      resume(damaged_on_arrival(id));
    };
    // One chunk takes under a millisecond, and would wait far longer behind turns of tracing.
    if (bytes.size() <= kBlobChunkBytes) return finish({check()});
    runtime.offload(Runtime::Pool::kCompute, check, finish);
  };
  stream_blob(endpoint, blob, std::move(route), keep, std::move(done));
}

void download_blob(Endpoint& endpoint, const pb::BlobRef& blob, std::vector<Address> sources,
                   std::function<void(Result<Bytes>)> done) {
  const auto bytes = std::make_shared<Bytes>();
  download_into(
      endpoint, blob, {std::move(sources)}, *bytes, [] {},
      [bytes, done = std::move(done)](const std::string& error) {
        done(error.empty() ? Result<Bytes>{std::move(*bytes)} : Result<Bytes>{std::nullopt, error});
      });
}

void upload_blob(Endpoint& endpoint, const Address& to, const pb::BlobRef& name,
                 const std::shared_ptr<const Bytes>& blob, const TransferDone& done) {
  upload_from(endpoint, to, name, blob, 0, done);
}

void report_doubt(Endpoint& endpoint, const Address& to, const Address& address) {
  pb::Request request;
  request.set_doubt_stored(address);
  endpoint.call(to, std::move(request), kCallTimeout, [](const pb::Response&) {});
}

std::string pack_ids(const std::vector<BlobId>& ids) { return std::string(text_of(bytes_of(ids))); }

std::vector<BlobId> unpack_ids(const std::string& packed) {
  std::vector<BlobId> ids(packed.size() / sizeof(BlobId));
  std::copy_n(packed.data(), ids.size() * sizeof(BlobId), reinterpret_cast<char*>(ids.data()));
  return ids;
}

}  // namespace ferry
