#pragma once

#include <list>

#include "protocol/wire/blob_transfer.h"
#include "worker/storage/blob_service.h"
#include "worker/storage/referral_tree.h"

namespace ferry {

// Fetches blobs from other workers, into memory or onto this worker's disk. However many workers
// want a blob, its holder sends it only twice, and refers the others to each other (ReferralTree).
// A worker passes each chunk on as it arrives in memory, or the whole blob once it is on disk. If
// its parent in the tree fails, it tries the next ancestor, and in the end every holder. The store
// is the last of those.
//
// Each holder has a tree of its own, so two workers may each be the other's ancestor. A worker
// therefore keeps only deeper workers waiting for a chunk, and so no wait goes round in a circle.
//
// Concurrent requests for one blob within a worker share one fetch.
class BlobFetcher {
 public:
  using Blob = std::shared_ptr<const Bytes>;
  using Loaded = std::function<void(Result<Blob>)>;
  using Sources = std::vector<Address>;

  BlobFetcher(const WorkerContext& context, BlobService& disk_service);

  // Loads a blob from memory, this disk or a peer, and checks it against its id. Peers can fetch it
  // from here for as long as the caller keeps it. `done` is called asynchronously. Without
  // `holders`, the leader is asked for them. Holders that the caller names are assumed to be busy,
  // so they are asked for a referral even if the blob is small. If `do_all_wait`, the whole farm
  // is idle until it has the blob, which then goes down its tree in small chunks.
  void load(const pb::BlobRef& blob, const Loaded& done, const Sources& holders = {},
            bool do_all_wait = false);
  // Peers can also fetch the blobs that `find` finds in memory, such as those of replicas.
  void also_serve(std::function<std::optional<ByteView>(const BlobId&)> find) {
    find_elsewhere_ = std::move(find);
  }
  // Has a blob that came by another way count as loaded, for as long as the caller keeps it.
  void note_loaded(const BlobId& id, const Blob& blob) { loaded_[id] = blob; }
  // Keeps a blob in an LRU cache in memory, for the next job.
  void cache(const Blob& blob);
  uint64_t cached_bytes() const { return cached_bytes_; }

  // Succeeds once the blob is synced on this disk. With no `sources`, it asks the leader for them.
  // It fails rather than leave less than `reserve` free.
  void store(const pb::BlobRef& blob, const Sources& sources, const TransferDone& done,
             uint64_t reserve = 0);
  // Asks the leader for each blob's holders, and leaves this worker out of the answer.
  void locate(const std::vector<pb::BlobRef>& blobs,
              std::function<void(std::vector<Sources>)> done);

  pb::Response refer(const pb::FindPeers& request);
  void copy(const pb::CopyBlob& request, const Endpoint::Respond& respond);
  // Answers a peer's read_blob call.
  void serve(pb::Request request, Endpoint::Respond respond);
  // How many calls to `store` are worth having under way. A large worker that traces nothing copies
  // as fast as it can. Otherwise the link and the disk are left to the frames.
  int copies_at_once() const;

 private:
  using Routed = std::function<void(BlobRoute)>;
  struct Arrival {
    std::shared_ptr<Bytes> received;  // The bytes so far, or null if they go to the disk.
    std::vector<Runtime::Task> followers;
    // The depth in the referral tree, which is 1 for the holder's children and 0 before a referral.
    uint32_t depth = 0;
  };
  struct Reader {
    pb::Request request;
    Endpoint::Respond respond;
    Instant until;
  };

  bool can_copy_in_bulk() const;
  Blob in_memory(const BlobId& id) const;
  void find_sources(const pb::BlobRef& blob, Sources holders, const Routed& done);
  BlobRoute route_through(Sources sources, uint32_t depth) const;
  bool is_up(const Address& worker) const;
  void ask_for_referral(const pb::BlobRef& blob, Sources holders, const Routed& done);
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
