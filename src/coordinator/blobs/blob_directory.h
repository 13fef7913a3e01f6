#pragma once

#include <set>

#include <unordered_map>

#include "coordinator/membership/membership.h"
#include "protocol/wire/blob_transfer.h"

namespace ferry {

// Which workers have which blobs, as far as the leader has asked or seen. Placement says where
// blobs should be; this says where they can be got from, wherever that is.
class BlobDirectory {
 public:
  BlobDirectory(LeaderContext& context, const Membership& membership)
      : context_(context), membership_(membership) {}

  // Asks every worker that is up, and calls back when the answers are newer than this call.
  void take_census(std::function<void()> done);
  void note(const BlobId& id, WorkerNumber worker);
  void forget_worker(WorkerNumber worker);
  // It has been told to delete some, so until a later census its copies count for nothing.
  void doubt(WorkerNumber worker) { doubted_since_[worker] = censuses_; }

  // Those that are up.
  std::vector<WorkerNumber> holders(const BlobId& id) const;
  // A few of them, in an order that spreads the load.
  std::vector<Address> sources(const BlobId& id) const;
  bool has_enough_copies(const BlobId& id) const;
  // The blobs that are needed, and would be short of copies without a worker that is leaving.
  size_t count_relying_on(WorkerNumber worker) const;
  // It has answered a census since it last started.
  bool has_counted(WorkerNumber worker) const { return counted_.contains(worker); }

  void serve(const pb::LocateBlobs& request, const Endpoint::Respond& respond);

  // For the blobs that belong to no region: indices, shots and their images. They go to as many
  // workers as the farm keeps copies on, and every other worker fetches them later.
  void store_common(const std::shared_ptr<const Bytes>& blob, const TransferDone& done);
  std::vector<WorkerNumber> common_targets(const BlobId& id) const;

 private:
  using Send = std::function<void(const Address&, TransferDone)>;

  void start_census();
  void replace(WorkerNumber worker, const std::vector<BlobId>& ids);
  void send_to(const std::vector<WorkerNumber>& workers, std::optional<BlobId> completes,
               const Send& send, const TransferDone& done);

  LeaderContext& context_;
  const Membership& membership_;
  std::unordered_map<BlobId, std::vector<WorkerNumber>> holders_;
  std::map<WorkerNumber, std::vector<BlobId>> blobs_;
  std::map<WorkerNumber, std::vector<BlobId>> unreadable_;  // They may yet turn out to be whole.
  std::vector<std::function<void()>> waiting_;
  uint64_t censuses_ = 0;  // That have been started.
  std::map<WorkerNumber, uint64_t> doubted_since_;
  std::set<WorkerNumber> counted_;
  bool counting_ = false;
  Instant next_census_;
  Lifetime lifetime_;
};

}  // namespace ferry
