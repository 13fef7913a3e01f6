#pragma once

#include <set>

#include "coordinator/scenes/common_copies.h"
#include "coordinator/scenes/placement.h"

namespace ferry {

// Tracks where one scene's regions should be and where the workers report them, and from that
// chooses each region's server. It is incremental: it revisits only the regions that a report, a
// move or a change of holder touches, so its work does not grow with the size of the scene.
//
// Each planned copy that a worker is known to lack is promised its room on that worker's disk.
class RegionCopies {
 public:
  // No worker has any of a scene that `is_new`. Of any other, nothing is known until they report.
  RegionCopies(LeaderContext& context, const Membership& membership, Placement placement,
               uint64_t scene_bytes, bool is_new = true);
  ~RegionCopies() { context_.disks.forget_refusals(); }

  // The bytes that a copy of each region takes. Until they are set, all are of the average size.
  const std::vector<uint64_t>& sizes() const { return sizes_; }
  void set_sizes(std::vector<uint64_t> sizes);

  // Replaces the worker's last report with `whole`, the regions of which it has every blob.
  // A worker that `is_listing` has yet to look for them.
  void hear(WorkerNumber worker, std::vector<uint32_t> whole, bool is_listing = false);
  // The worker may come back with another disk. So it fetches nothing until it has reported, and
  // the regions that it has no room for have been taken from it.
  void forget_worker(WorkerNumber worker);
  bool may_fetch(WorkerNumber worker) const;
  CommonCopies& common() { return common_; }
  const CommonCopies& common() const { return common_; }
  // The store has all of the scene, so a region that no worker has must wait for room too.
  void set_stored(bool is_stored);
  Spread spread() const { return terms_.spread(membership_); }
  const RegionTerms& terms() const { return terms_; }
  // Whether some region has no server, and no holder that may fetch it or is worth waiting for.
  bool lacks_fetchers() const;
  // Brings the servers and the counts below up to date. Returns how many regions it looked at.
  size_t survey();
  // Replaces lost holders and drops spare ones, for about `most_work` regions' worth of time. It
  // returns the work done, and continues at the next call.
  size_t mend(size_t most_work);
  // Mends every region at once, without waiting for holders that are briefly down. Returns false if
  // some region has nowhere to be copied to.
  bool replace_absent_holders();
  // Makes one of these workers, which have the region's own blob, a holder of it.
  void adopt(uint32_t region, std::span<const WorkerNumber> finders);
  void move_to(const Placement& placement);
  bool is_mended() const { return unmended_.empty(); }

  const Placement& placement() const { return placement_; }
  // Changes with the placement.
  uint64_t revision() const { return revision_; }
  // The regions that the worker is to hold, sorted, and the revision at which they last changed.
  std::span<const uint32_t> regions_of(WorkerNumber worker) const;
  uint64_t revision_for(WorkerNumber worker) const;

  std::span<const uint32_t> reported_by(WorkerNumber worker) const;
  bool is_whole_on(WorkerNumber worker, uint32_t region) const {
    return std::ranges::binary_search(reported_by(worker), region);
  }
  // The region's holders that are up, and have all of it.
  Holders sound_holders(uint32_t region) const;
  // Counts the regions that the worker has, and that no holder in service has.
  size_t count_last_copies_on(WorkerNumber worker) const;

  // Whether every region is whole on workers of two failure domains that are up and staying.
  bool are_all_in_two_domains() const;

  const std::vector<WorkerNumber>& servers() const { return servers_; }
  // As in pb::ServerChanges.
  const std::vector<WorkerNumber>& suppliers() const { return suppliers_; }
  // The one holder that is to take a region from the store, or kNoWorker if a worker has it. The
  // others fetch it from that one.
  WorkerNumber fetcher_of(uint32_t region) const;
  // The regions that have no server.
  const std::vector<uint32_t>& lost() const { return lost_; }
  // How many of those have a holder that is up, and has yet to say whether it has them.
  uint32_t count_unreported() const { return unreported_; }
  uint32_t count_short_of_copies() const { return short_of_copies_; }
  // Returns the forgotten workers that were found to be holders of lost regions since the last
  // call.
  std::set<std::string> take_forgotten_holders() { return std::exchange(forgotten_holders_, {}); }

 private:
  friend class Invariants;

  // How far a worker is with getting its regions back after a restart.
  enum class Return : uint8_t { kOver, kUnchecked, kFetching };
  struct Holding {
    std::vector<uint32_t> planned;  // This and the next are sorted.
    std::vector<uint32_t> whole;
    bool is_known = false;
    Return stage = Return::kOver;
    uint64_t revision = 0;
    uint64_t state_hash = 0;  // Membership::state_hash when the worker was last looked at.
  };
  // A work list of regions, without duplicates.
  class Queue {
   public:
    explicit Queue(size_t regions) : is_queued_(regions) {}

    bool empty() const { return regions_.empty(); }
    bool contains(uint32_t region) const { return is_queued_[region]; }
    void add(uint32_t region);
    uint32_t take();

   private:
    std::vector<bool> is_queued_;
    std::vector<uint32_t> regions_;
  };

  Holding& holding(WorkerNumber worker);
  int64_t bytes_lacking(WorkerNumber worker, uint32_t region) const;
  void promise_room(WorkerNumber worker);
  void set_known(WorkerNumber worker, bool is_known);
  void touch(uint32_t region);
  void notice_changed_workers();
  void remember_short_regions();
  void survey(uint32_t region, Holders& sound);
  bool may_be_whole_on(WorkerNumber worker, uint32_t region);
  bool mend(uint32_t region, bool wait_for_the_absent);
  void check_returns();
  bool is_being_handed_over(uint32_t region) const;
  void drop_the_overdrawn(uint32_t region);
  void place(uint32_t region, const Holders& holders);

  LeaderContext& context_;
  const Membership& membership_;
  Placement placement_;
  std::vector<uint64_t> sizes_;
  std::vector<Holding> holdings_;  // By worker.
  DiskLedger::Promise room_{context_.disks};
  CommonCopies common_{context_, membership_};
  RegionTerms terms_{std::bind_front(&CommonCopies::unpromised_bytes, &common_)};
  std::set<WorkerNumber> unchecked_;  // Those at that stage that have reported.
  Queue unsurveyed_;
  Queue unmended_;
  uint64_t membership_revision_ = 0;
  Instant next_retry_;
  uint64_t revision_ = 0;

  std::vector<WorkerNumber> servers_;
  std::vector<WorkerNumber> suppliers_ = servers_;
  std::vector<bool> is_short_;
  std::vector<uint32_t> lost_;
  uint32_t short_of_copies_;
  uint32_t unreported_ = 0;
  std::set<std::string> forgotten_holders_;
};

}  // namespace ferry
