#pragma once

#include "protocol/terms.h"
#include "protocol/wire/endpoint.h"

// Blobs move one chunk at a time, so that a transfer needs a chunk's memory whatever the blob's
// size.
namespace ferry {

inline constexpr Duration kChunkTimeout = 20s;

// Called once, with an empty string on success.
using TransferDone = std::function<void(const std::string& error)>;
// Takes one chunk. It must call `resume` when it is ready for the next, or has failed.
using ChunkSink = std::function<void(uint64_t offset, std::string chunk, TransferDone resume)>;

// The workers to ask for a blob, in order.
struct BlobRoute {
  std::vector<Address> sources;
  uint32_t depth = 0;  // As in pb::ReadBlob.
  // A source for which this is false when its turn comes is passed over.
  std::function<bool(const Address&)> is_up = [](const Address&) { return true; };
  // Each worker of a tree passes a chunk on only when it has all of it. So a blob that a whole farm
  // waits for goes in small chunks, of which several are under way.
  bool is_in_small_chunks = false;
};

// Streams a blob from the first source that gives all of it. Each source starts from zero.
// Up to `window` chunks are on their way or in memory at once.
void stream_blob(Endpoint& endpoint, const pb::BlobRef& blob, BlobRoute route, ChunkSink sink,
                 TransferDone done, uint32_t window = 1);

// Downloads a blob into `bytes`, which must outlive the transfer. `on_chunk` is called as whole
// chunks arrive. On success the blob has been checked against its id.
void download_into(Endpoint& endpoint, const pb::BlobRef& blob, BlobRoute route, Bytes& bytes,
                   std::function<void()> on_chunk, TransferDone done);

// Downloads a blob and checks it, for a caller that has no use for a part.
void download_blob(Endpoint& endpoint, const pb::BlobRef& blob, std::vector<Address> sources,
                   std::function<void(Result<Bytes>)> done);

// Succeeds once the worker has checked and synced the blob.
void upload_blob(Endpoint& endpoint, const Address& to, const pb::BlobRef& name,
                 const std::shared_ptr<const Bytes>& blob, const TransferDone& done);

// How many bytes the read asks for.
inline uint64_t bytes_in(const pb::ReadBlob& read) {
  const uint64_t most = read.most_bytes() > 0 ? read.most_bytes() : kBlobChunkBytes;
  const uint64_t size = read.blob().bytes();
  return std::min({most, kBlobChunkBytes, size - min(size, read.offset())});
}

// How many bytes the range asks for, of a blob of this size.
inline uint64_t bytes_in(const pb::ReadRange& range, uint64_t size) {
  if (!range.may_pass_the_end()) return range.bytes();
  return min<uint64_t>(range.bytes(), size - min(size, range.offset()));
}

// Says that what is at this address in the store is missing or damaged.
void report_doubt(Endpoint& endpoint, const Address& to, const Address& address);

// These two convert between ids and the packed bytes that calls carry. A partial id is ignored.
std::string pack_ids(const std::vector<BlobId>& ids);
std::vector<BlobId> unpack_ids(const std::string& packed);

}  // namespace ferry
