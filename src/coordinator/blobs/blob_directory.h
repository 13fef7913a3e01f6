#pragma once

#include <set>

#include "coordinator/blobs/blob_listings.h"
#include "protocol/wire/blob_transfer.h"

namespace ferry {

// Where blobs can be got from. Placement says where they should be; this says where the workers
// last said that they are, which is a heartbeat out of date. So it is a hint: whoever relies on a
// copy asks its holder to vouch for it. Work on many blobs is spread over several ticks.
class BlobDirectory {
 public:
  using Workers = std::vector<WorkerNumber>;
  using WithLocations = std::function<void(std::shared_ptr<const BlobLocations>)>;
  using Vouchers = std::map<BlobId, Workers>;
  // A copy is listed once it is synced. It is checked if it has also been read whole since the last
  // reason for doubt, such as a restart.
  enum class Proof { kListed, kChecked };

  BlobDirectory(LeaderContext& context, const Membership& membership);

  void forget_worker(WorkerNumber worker);
  // As BlobListings::catch_up.
  void catch_up(std::span<const WorkerNumber> workers, BlobListings::Done done,
                BlobListings::Offers offers = BlobListings::Offers::kKeep) {
    listings_.catch_up(workers, offers, std::move(done));
  }
  // False for a moment after an election or a restart, while workers list all that they have.
  bool is_complete() const { return listings_.unlisted().empty(); }
  // Calls back at once, except in that moment.
  void when_complete(std::function<void()> done);

  // Those that are up.
  Workers holders(const BlobId& id) const;
  // A few of them, in an order that spreads the load.
  std::vector<Address> sources(const BlobId& id) const;
  // Two holders that are not leaving, in different failure domains if any are. Fewer if there are
  // no two.
  Workers witnesses(const BlobId& id, WorkerNumber except = kNoWorker) const;
  bool has_enough_copies(const BlobId& id) const;

  // Asks each worker about its blobs. One that vouches for a copy withdraws any offer to delete it.
  void ask_to_vouch(const std::map<WorkerNumber, std::vector<BlobId>>& questions, Proof proof,
                    std::function<void(Vouchers)> done);
  // Calls back with those of the blobs for which too few holders have just vouched.
  void confirm(const std::vector<BlobId>& ids, std::function<void(std::set<BlobId>)> done);
  // For any number of blobs.
  void locate(std::vector<BlobId> ids, WithLocations done);
  // For each worker that is leaving, the needed blobs that would be short of copies without it.
  void count_relying_on_leavers(std::function<void(std::map<WorkerNumber, size_t>)> done);

  void serve(const pb::LocateBlobs& request, const Endpoint::Respond& respond);

  // For a blob that belongs to no region: an index, a shot or its image. These are the workers that
  // must get it, besides those that `have` it, for it to have as many copies as the farm keeps. The
  // choice stays the same while they can write and have room. It may be too few.
  Workers choose_holders(const pb::BlobRef& blob, Workers have = {}) const;
  // Succeeds once they have all synced it, and the directory knows that.
  void store_common(const std::shared_ptr<const Bytes>& blob, const pb::BlobRef& name,
                    const TransferDone& done);

 private:
  // Does a little more of a long task, and returns how many blobs that was, or nothing at its end.
  using Step = std::function<std::optional<size_t>()>;

  void tick();
  void run_steps();
  void scan(BlobTable::Visit visit, std::function<void()> done);

  LeaderContext& context_;
  const Membership& membership_;
  BlobTable table_;
  BlobListings listings_;
  std::deque<Step> long_tasks_;
  size_t blobs_stepped_ = 0;  // In this tick.
  bool has_forgotten_copies_ = false;
  Lifetime lifetime_;
};

}  // namespace ferry
