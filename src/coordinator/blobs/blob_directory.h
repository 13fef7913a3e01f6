#pragma once

#include <set>

#include "coordinator/blobs/blob_listings.h"
#include "protocol/wire/blob_transfer.h"

namespace ferry {

// The leader's directory of which workers have which blobs. The placement says where blobs should
// be, and the directory says where the workers last reported them. It lags by a heartbeat, so it is
// only a hint: code that relies on a copy asks the holder to vouch for it. Work on many blobs is
// spread over several ticks.
class BlobDirectory {
 public:
  using Workers = std::vector<WorkerNumber>;
  using WithLocations = std::function<void(std::shared_ptr<const BlobLocations>)>;
  // The workers that have vouched for a blob, and its size there.
  struct Voucher {
    Workers workers;
    uint64_t bytes = 0;
  };
  using Vouchers = std::map<BlobId, Voucher>;
  // How sure a worker must be of a copy to vouch for it. kListed means that the copy was synced.
  // kChecked means that it has also been verified since the last cause for doubt, such as a
  // restart.
  enum class Proof { kListed, kChecked };

  BlobDirectory(LeaderContext& context, const Membership& membership);

  void forget_worker(WorkerNumber worker);
  // Calls back when the directory has everything that these workers have now.
  void catch_up(std::span<const WorkerNumber> workers, BlobListings::Done done,
                BlobListings::Offers offers = BlobListings::Offers::kKeep) {
    listings_.catch_up(workers, offers, std::move(done));
  }
  // False for a moment after an election or a restart, while workers list all that they have.
  bool is_complete() const { return listings_.unlisted().empty(); }
  // Calls back once the workers that are still listing their blobs have finished or failed.
  void when_complete(std::function<void()> done);

  // Returns the holders that are up.
  Workers holders(const BlobId& id) const;
  bool has_copy(const BlobId& id, WorkerNumber worker) const { return table_.has_copy(id, worker); }
  bool has_a_source(const BlobId& id) const {
    return !holders(id).empty() || context_.store.find(id);
  }
  // Returns the workers, up or down, that may have a copy for all that this leader knows.
  Workers possible_holders(const BlobId& id) const;
  // Returns the addresses of a few holders, in a random order that spreads the load, and then that
  // of the copy in the store.
  std::vector<Address> sources(const BlobId& id) const;
  // Returns up to the farm's copies of the holders that are staying, in different domains if
  // possible.
  Workers witnesses(const BlobId& id, WorkerNumber except = kNoWorker) const;
  uint32_t count_copies(const BlobId& id) const {
    return membership_.staying_copies_among(table_.holders(id));
  }
  bool has_enough_copies(const BlobId& id) const {
    return count_copies(id) >= membership_.copies();
  }

  // Asks each worker to vouch for some blobs. Vouching withdraws any offer to delete that copy.
  void ask_to_vouch(const std::map<WorkerNumber, std::vector<BlobId>>& questions, Proof proof,
                    std::function<void(Vouchers)> done);
  // The same, of the blobs' witnesses. Only a copy that is kChecked has surely not been cut short.
  void confirm(const std::vector<BlobId>& ids, Proof proof, std::function<void(Vouchers)> done);
  // Visits every blob, with its copies on workers that are up or down, over several ticks.
  void scan(BlobTable::Visit visit, std::function<void()> done);
  // Finds the holders of any number of blobs, over several ticks.
  void locate(std::vector<BlobId> ids, WithLocations done);

  void serve(const pb::LocateBlobs& request, const Endpoint::Respond& respond);

  // The bytes that a client's upload of this blob must leave free on the worker's disk.
  uint64_t reserve_for(const BlobId& id, WorkerNumber worker) const;
  // Chooses the workers that take the upload of a blob that belongs to no region: an index, a shot
  // or a shot's image. They begin with those that `have` it. The choice is stable while they can
  // write and have room. It is short if the farm has too few.
  CopySet choose_holders(const pb::BlobRef& blob, const Workers& have = {},
                         const Workers& passed_over = {}) const;
  // Throws NoRoom if those holders would refuse it. If it `may_be_stale`, that is confirmed first.
  void require_room_for(const pb::BlobRef& blob, bool may_be_stale = false) const;
  // Uploads such a blob. Succeeds once enough workers have synced it, and the directory knows that.
  // If a holder is slow, another is asked as well, and the copy that is left over is surplus.
  void store_common(const std::shared_ptr<const Bytes>& blob, const pb::BlobRef& name,
                    const TransferDone& done);

 private:
  struct Storing;

  Need need_of(const BlobId& id) const;
  bool fits_on(WorkerNumber worker, const pb::BlobRef& blob) const;

  void upload(const std::shared_ptr<Storing>& storing, WorkerNumber worker);
  void hedge_later(const std::shared_ptr<Storing>& storing, int times);

  // Does one step of a long task. Returns the number of blobs handled, or nothing when it is done.
  using Step = std::function<std::optional<size_t>()>;

  void tick();
  void run_steps();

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
