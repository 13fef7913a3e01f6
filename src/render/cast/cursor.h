#pragma once

#include "scene/scene_map.h"

namespace ferry {

// Where a ray has had to stop, for want of a region. A ray meets sites in the order of (the
// distance at which it first enters one of the site's boxes in the map, site). That order is a pure
// function of the ray and the map, so a ray in flight needs no stack.
struct Cursor {
  static constexpr uint32_t kNoErrands = ~0U;

  Site site = kNoSite;  // The one that the ray needs next.
  // Every other site up to (clear, site) has been searched, so a nearer hit is final and the map
  // need not be read again. It is infinite if no site comes after.
  float clear = kInfinity;
  // A ray that stops among instances of cut prototypes has more to remember. This then numbers its
  // errands in CarriedInstances, which say all that it has still to do.
  uint32_t errands = kNoErrands;
  // The id of a cut instance that the ray searches first, and so skips later, or zero.
  uint64_t own_instance = 0;

  friend bool operator==(const Cursor&, const Cursor&) = default;
};

}  // namespace ferry
