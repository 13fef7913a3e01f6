#pragma once

#include "runtime/runtime.h"
#include "scene/visit_counter.h"
#include "worker/replicas/replica_cache.h"

namespace ferry {

// Chooses a worker's replicas from its own rays alone, as in the ski rental problem: to forward a
// ray is to rent its region, and to copy the region is to buy it.
//
// A region is bought once its recent visits would have paid for the copy, and for twice the visits
// of any replicas that it displaces. So copying never costs much more than the forwarding that it
// replaces, and a steady view settles. Visits fade only while the worker traces, so an idle farm
// forgets nothing.
class RentOrBuy {
 public:
  // Visits count half as much after the worker has traced for this long.
  static constexpr Duration kHalfLife = 5s;

  struct Purchase {
    uint32_t region = 0;
    std::vector<uint32_t> displaced;
  };

  explicit RentOrBuy(const ReplicaCache& replica_cache);

  void note_visits(uint32_t region, uint32_t count) {
    visits_[region] += static_cast<float>(count);
  }
  // Deferred rays were tried again in vain. Each is tried several times, so a retry counts for
  // less.
  void note_retries(uint32_t region, uint32_t count);
  void note_work(Duration time);
  // The threads lacked work for so long, while rays for these regions were retried in vain. That
  // time is rent too, so a worker that is held up by a congested server spends its wait on copying.
  void note_stall(Duration time, std::span<const RegionVisits> retries);
  // If the cache is full, the visits so far now count for no more than would have paid for it once.
  // So even a draft can displace the replicas of a view that was traced for long.
  void change_view();
  // The regions that the leader has assigned come before all others.
  void set_assigned(std::span<const uint32_t> regions);
  // A copy failed, and has to be earned again.
  void forget(uint32_t region);

  // Draws up the list from which `next` takes, the most visits for each byte first.
  void review(ReplicaSize limit);
  // After the purchase the cache is within the limit. Only replicas that have come are displaced.
  std::optional<Purchase> next(ReplicaSize limit);
  // Whether three quarters of the room were in use at the last review.
  bool is_full() const { return is_full_; }

  // The replicas that have come, with the fewest visits for each byte first.
  std::vector<uint32_t> eviction_order() const;
  // Whether its visits have fallen far below those that would buy it.
  bool is_cold(uint32_t region) const;

 private:
  float visits(uint32_t region) const;
  float worth(uint32_t region) const;
  std::optional<Purchase> displace_for(uint32_t region, std::span<const uint32_t> victims,
                                       ReplicaSize limit) const;
  void fade(float factor);

  const ReplicaCache& replica_cache_;
  std::vector<float> visits_;
  std::vector<bool> assigned_;
  Duration work_since_fading_{};
  std::vector<uint32_t> candidates_;  // The best last.
  bool is_full_ = false;
};

}  // namespace ferry
