#pragma once

#include "protocol/replica_price.h"
#include "runtime/runtime.h"
#include "worker/replicas/replica_cache.h"

namespace ferry {

// Chooses a worker's replicas by the visits of rays, as in the ski rental problem: to forward a
// ray is to rent its region, and to copy the region is to buy it.
//
// A region is bought once its recent visits would have paid for the copy, and for twice the visits
// of any replicas that it displaces. So copying never costs much more than the forwarding that it
// replaces, and the choice is stable for a steady view. Visit counts decay only while the worker
// traces, so an idle farm forgets nothing.
class RentOrBuy {
 public:
  struct Purchase {
    uint32_t region = 0;
    std::vector<uint32_t> displaced;
  };

  explicit RentOrBuy(const ReplicaCache& replica_cache, double rent_bytes = kRentBytes);

  void note_visits(uint32_t region, float count) {
    visits_[region] += count;
    visits_in_view_[region] += count;
  }
  // While the farm is idle, a region's visits count as no fewer than the farm's average worker's.
  void note_heat(uint32_t region, float count) { heat_[region] = count; }
  void clear_heat() { heat_.assign(heat_.size(), 0); }
  // While the farm is idle, regions that have paid only kIdlePrice are bought too. They leave half
  // of the room to texture pages and kept hits, or as much as those had when the farm fell idle.
  // Beyond that they displace colder replicas, and a draft's visits then count as those of the
  // longer frame that is likely to follow it.
  void set_idle(bool is_idle);
  void note_work(Duration time);
  // If the cache is full, scales all visit counts down to what would have paid for the cache once.
  // So even a draft can displace the replicas of a view that was traced for a long time.
  void change_view();
  // The regions that the leader has assigned to this worker are bought before all others.
  void set_assigned(std::span<const uint32_t> regions);
  // Resets a region's visits after its copy has failed, so that it is not retried at once.
  void forget(uint32_t region);

  // Ranks the candidates from which `next` chooses, by visits per byte.
  void review(ReplicaSize limit);
  // Returns the next region to copy, and the replicas to evict so that the cache fits `limit`.
  // It passes over the regions that cannot be fetched just now.
  std::optional<Purchase> next(
      ReplicaSize limit,
      const std::function<bool(uint32_t region)>& can_fetch = [](uint32_t) { return true; });
  // Whether three quarters of the room held replicas that were not cold, at the last review.
  bool is_full() const { return is_full_; }

  // Returns the replicas that have arrived, those with the fewest visits per byte first.
  std::vector<uint32_t> eviction_order() const;
  // Returns the regions that this worker serves, in the same order.
  std::vector<uint32_t> served_by_visits() const;
  // Whether the region's visits have fallen far below the number that would buy it.
  bool is_cold(uint32_t region) const;
  float recent_visits(uint32_t region) const { return visits_[region]; }
  // Whether it has had next to no visits of late.
  bool is_unvisited(uint32_t region) const { return visits_[region] < kFewVisits; }

 private:
  static constexpr float kFewVisits = 4;

  float price(uint64_t bytes) const { return static_cast<float>(bytes) / rent_bytes_; }
  float visits(uint32_t region) const;
  bool has_paid(uint32_t region, float share) const;
  float prospect(uint32_t region) const;
  float worth(uint32_t region) const;
  std::optional<Purchase> displace_for(uint32_t region, std::span<const uint32_t> victims,
                                       ReplicaSize limit, float share) const;
  void fade(float factor);

  const ReplicaCache& replica_cache_;
  const float rent_bytes_;
  std::vector<float> visits_;
  std::vector<float> visits_in_view_;  // These do not fade, and nor does the next.
  Duration work_in_view_{};
  std::vector<float> heat_;
  std::vector<bool> assigned_;
  Duration work_since_fading_{};
  std::vector<uint32_t> candidates_;  // The best is last.
  bool is_full_ = false;
  bool is_idle_ = false;
  uint64_t bytes_when_busy_ = 0;  // Of the replicas, when the farm fell idle.
};

}  // namespace ferry
