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
  using Vouchers = std::map<BlobId, Workers>;
  using Sizes = std::map<BlobId, uint64_t>;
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
  // Returns the workers, up or down, that may have a copy for all that this leader knows.
  Workers possible_holders(const BlobId& id) const;
  // Returns the addresses of a few holders, in a random order that spreads the load.
  std::vector<Address> sources(const BlobId& id) const;
  // Returns up to two holders that are not leaving, in different failure domains if possible.
  Workers witnesses(const BlobId& id, WorkerNumber except = kNoWorker) const;
  bool has_enough_copies(const BlobId& id) const;

  // Asks each worker to vouch for some blobs. Vouching withdraws any offer to delete that copy.
  void ask_to_vouch(const std::map<WorkerNumber, std::vector<BlobId>>& questions, Proof proof,
                    std::function<void(Vouchers)> done,
                    const std::shared_ptr<Sizes>& sizes = nullptr);
  // Asks the blobs' holders to vouch, and calls back with the blobs that have too few copies,
  // and the sizes of those that have any.
  void confirm(const std::vector<BlobId>& ids, std::function<void(std::set<BlobId>, Sizes)> done);
  // Calls back with the size of a copy that has been verified, if a holder has one. Any other may
  // have been cut short.
  void find_true_size(const BlobId& id, std::function<void(std::optional<uint64_t>)> done);
  // Visits every blob, with its copies on workers that are up or down, over several ticks.
  void scan(BlobTable::Visit visit, std::function<void()> done);
  // Finds the holders of any number of blobs, over several ticks.
  void locate(std::vector<BlobId> ids, WithLocations done);
  // Counts, for each leaving worker, the needed blobs that would be short of copies without it.
  // `on_each` is told of each such blob.
  void count_relying_on_leavers(
      std::function<void(std::map<WorkerNumber, size_t>)> done,
      std::function<void(const BlobId&)> on_each = [](const BlobId&) {},
      bool strays_are_needed = false);

  void serve(const pb::LocateBlobs& request, const Endpoint::Respond& respond);

  // The bytes that a client's upload of this blob must leave free on the worker's disk.
  uint64_t reserve_for(const BlobId& id, WorkerNumber worker) const;
  // Chooses holders for a blob that belongs to no region: an index, a shot or a shot's image. They
  // are the workers that must get it, besides those that `have` it, for it to have enough copies.
  // The choice is stable while they can write and have room. It is short if the farm has too few.
  Workers choose_holders(const pb::BlobRef& blob, Workers have = {},
                         const Workers& passed_over = {}) const;
  // Throws NoRoom if those holders would refuse it.
  void require_room_for(const pb::BlobRef& blob) const;
  bool has_room_for(const pb::BlobRef& blob) const;
  bool fits_on(WorkerNumber worker, const BlobId& id, uint64_t bytes) const;
  // Whether the worker could still write after it took so much, whatever is set aside there.
  bool fits_in_reserve(WorkerNumber worker, uint64_t bytes) const;
  // Uploads such a blob. Succeeds once enough workers have synced it, and the directory knows that.
  // If a holder is slow, another is asked as well, and the copy that is left over is surplus.
  void store_common(const std::shared_ptr<const Bytes>& blob, const pb::BlobRef& name,
                    const TransferDone& done);

 private:
  struct Storing;

  void upload(const std::shared_ptr<Storing>& storing, const Workers& workers);
  void hear_of_upload(const std::shared_ptr<Storing>& storing, WorkerNumber worker,
                      const std::string& error);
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
