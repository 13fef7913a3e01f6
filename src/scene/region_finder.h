#pragma once

#include "scene/resident_region.h"

namespace ferry {

// Gives one thread the regions that it can have without waiting for a disk or another machine.
class RegionFinder {
 public:
  // Returns null for any other region. A region stays valid until the thread's Reader is released.
  virtual const ResidentRegion* find(uint32_t region) = 0;

 protected:
  ~RegionFinder() = default;
};

}  // namespace ferry
