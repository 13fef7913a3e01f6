#pragma once

#include "protocol/terms.h"
#include "protocol/wire/endpoint.h"

// Blobs move one chunk at a time, so that a transfer needs a chunk's memory whatever the blob's
// size.
namespace ferry {

inline constexpr Duration kChunkTimeout = 20s;

// Called once. The text is empty if all went well.
using TransferDone = std::function<void(const std::string& error)>;
// Must call `resume` when it is ready for the next chunk, or has failed.
using ChunkSink = std::function<void(uint64_t offset, std::string chunk, TransferDone resume)>;

// Whom to ask for a blob, in order.
struct BlobRoute {
  std::vector<Address> sources;
  uint32_t depth = 0;  // As in pb::ReadBlob.
};

// From the first source that gives all of it; after a failure it starts again from zero.
void stream_blob(Endpoint& endpoint, const pb::BlobRef& blob, BlobRoute route,
                 ChunkSink sink, TransferDone done);

// Into `bytes`, which must outlive the transfer. It has whole chunks whenever `on_chunk` is called,
// and has been checked against its id, off the loop, if the transfer succeeds.
void download_into(Endpoint& endpoint, const pb::BlobRef& blob, BlobRoute route,
                   Bytes& bytes, std::function<void()> on_chunk, TransferDone done);

// The same, for a caller that wants only the whole.
void download_blob(Endpoint& endpoint, const pb::BlobRef& blob, std::vector<Address> sources,
                   std::function<void(Result<Bytes>)> done);

// Succeeds once the worker has checked and synced it.
void upload_blob(Endpoint& endpoint, const Address& to, const pb::BlobRef& name,
                 const std::shared_ptr<const Bytes>& blob, const TransferDone& done);

// Ids end to end, as calls carry them. Unpacking ignores a part of one at the end.
std::string pack_ids(const std::vector<BlobId>& ids);
std::vector<BlobId> unpack_ids(const std::string& packed);

}  // namespace ferry
