#pragma once

#include "render/cast/accept.h"

namespace ferry {

// Remembers the `Hit::shape` of the last few primitives that were in a tie. A large triangle is in
// several regions, and every ray that meets it in two of them has to find that they are the same.
class KnownShapes {
 public:
  template <typename Kind>
  uint32_t of(const Whereabouts& where, uint32_t primitive) {
    const uint64_t key = uint64_t{primitive} * Primitives::kCount + Primitives::kNumber<Kind>;
    Entry& entry = entries_[scramble(key) % entries_.size()];
    if (entry.region != where.region || entry.key != key)
      entry = {where.region, key, where.shape_of<Kind>(primitive)};
    return entry.shape;
  }

  // Call it once the regions that were found may have gone.
  void forget() {
    for (Entry& entry : entries_) entry.region = nullptr;
  }

 private:
  struct Entry {
    const Region* region = nullptr;
    uint64_t key = 0;
    uint32_t shape = 0;
  };

  std::array<Entry, 128> entries_{};
};

}  // namespace ferry
