#pragma once

#include "scene/resident_region.h"

namespace ferry {

// Gives one thread the regions that it can have without waiting for a disk or another machine.
class RegionFinder {
 public:
  // Returns null for any other region. A region stays valid until `releases` changes.
  virtual const ResidentRegion* find(uint32_t region) = 0;
  virtual uint64_t releases() const = 0;

 protected:
  ~RegionFinder() = default;
};

}  // namespace ferry
