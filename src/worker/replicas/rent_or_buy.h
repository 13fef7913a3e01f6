#pragma once

#include "scene/visit_counter.h"
#include "worker/replicas/replica_cache.h"

namespace ferry {

// Chooses a worker's replicas from its own rays alone. Sending a ray away is rent, and copying the
// region is buying: a region is bought once its recent visits would have paid for the copy, and for
// twice those of the replicas that it displaces. So copying never costs much more than the
// forwarding that it replaces, and a steady view settles. Time is counted in visits, so nothing is
// forgotten between frames.
class RentOrBuy {
 public:
  struct Purchase {
    uint32_t region = 0;
    std::vector<uint32_t> displaced;
  };

  explicit RentOrBuy(const ReplicaCache& replica_cache);

  void note(std::span<const RegionVisits> visits);
  // What the last frame needed becomes a hint. This worker can expect about that many paths, and
  // early in a long frame it buys sooner, because each visit foretells many more.
  void begin_frame(uint64_t paths);
  // However long the last view was traced, its visits now count for no more than would have paid
  // for the shelf once. So even a draft can displace its replicas.
  void change_view();
  // These come before all others.
  void set_duties(std::span<const uint32_t> regions);
  // A copy failed, and has to be earned again.
  void forget(uint32_t region);

  // Draws up the list from which `next` takes, the most visits for each byte first.
  void review(ReplicaCache::Size limit);
  // After it, the shelf is within the limit. Only replicas that have come are displaced.
  std::optional<Purchase> next(ReplicaCache::Size limit);
  // The replica that is worth least, of those that have come.
  std::optional<uint32_t> cheapest() const;

 private:
  float visits(uint32_t region) const;
  float price(uint64_t bytes) const;
  float worth(uint32_t region) const;
  void fade(float factor);

  const ReplicaCache& replica_cache_;
  std::vector<float> visits_;
  std::vector<bool> duties_;
  uint64_t visits_since_fading_ = 0;
  uint64_t visits_in_frame_ = 0;
  uint64_t visits_expected_ = 0;
  float foresight_ = 1;
  std::vector<uint32_t> candidates_;  // The best last.
};

}  // namespace ferry
