#pragma once

#include <list>

#include "protocol/wire/blob_transfer.h"
#include "worker/storage/blob_service.h"
#include "worker/storage/referral_tree.h"

namespace ferry {

// Brings blobs from other workers, into memory or onto this worker's disk. However many want one
// blob, it costs its holder two copies: the holder refers the others to each other (ReferralTree).
// A worker passes each chunk on as it arrives in memory, or the whole blob once it is on disk. If
// its parent fails, it tries the next ancestor, and in the end every holder.
//
// Each holder has a tree of its own, so two workers may each be the other's ancestor. A worker
// therefore keeps only deeper workers waiting for a chunk, and so no wait goes round in a circle.
//
// A blob is fetched once, however many parts of the worker ask for it meanwhile.
class BlobFetcher {
 public:
  using Blob = std::shared_ptr<const Bytes>;
  using Loaded = std::function<void(Result<Blob>)>;
  using Sources = std::vector<Address>;

  BlobFetcher(const WorkerContext& context, BlobService& disk_service);

  // From memory, this disk or a peer; checked against its id. Peers can fetch it from here for as
  // long as the caller keeps it. `done` is never called from inside this.
  // With no `holders`, it asks the leader for them. Those that are named are taken to be busy, and
  // are spared even the smallest blob if a peer has it.
  void load(const pb::BlobRef& blob, const Loaded& done, const Sources& holders = {});
  // Peers can also fetch the blobs that `find` finds in memory, such as those of replicas.
  void also_serve(std::function<std::optional<ByteView>(const BlobId&)> find) {
    find_elsewhere_ = std::move(find);
  }
  // Keeps a blob in memory for the next job, in place of those that were least recently used.
  void cache(const Blob& blob);
  uint64_t cached_bytes() const { return cached_bytes_; }

  // Succeeds once the blob is synced on this disk. With no `sources`, it asks the leader for them.
  void store(const pb::BlobRef& blob, const Sources& sources, const TransferDone& done);
  // Asks the leader. A blob that it knows no holder of, other than this worker, has no sources.
  void locate(const std::vector<pb::BlobRef>& blobs,
              std::function<void(std::vector<Sources>)> done);

  pb::Response refer(const pb::FindPeers& request);
  void copy(const pb::CopyBlob& request, const Endpoint::Respond& respond);
  // For read_blob.
  void serve(pb::Request request, Endpoint::Respond respond);

 private:
  using Routed = std::function<void(BlobRoute)>;
  struct Arrival {
    std::shared_ptr<Bytes> received;  // So far. Null if it is going to the disk.
    std::vector<Runtime::Task> followers;
    uint32_t depth = 0;  // In its referral tree, where the holder's children have 1. Zero until then.
  };
  struct Reader {
    pb::Request request;
    Endpoint::Respond respond;
    Instant until;
  };

  Blob in_memory(const BlobId& id) const;
  void find_sources(const pb::BlobRef& blob, Sources holders, const Routed& done);
  void ask_for_referral(const pb::BlobRef& blob, const Sources& holders,
                        const Routed& done);
  void end_arrival(const BlobId& id);
  bool answer(Reader& reader);
  void answer_readers();

  const WorkerContext& context_;
  BlobService& disk_service_;
  ReferralTree referrals_;
  std::function<std::optional<ByteView>(const BlobId&)> find_elsewhere_;
  std::map<BlobId, Arrival> arrivals_;
  std::map<BlobId, std::weak_ptr<const Bytes>> loaded_;
  std::list<Blob> cache_;  // The most recently used first.
  uint64_t cached_bytes_ = 0;
  std::list<Reader> readers_;
  CoalescingTimer next_answers_;
  Lifetime lifetime_;
};

}  // namespace ferry
