#pragma once

#include "geometry/ray.h"
#include "scene/scene_map.h"

namespace ferry {

// The best hit so far: the least (distance, id, shape).
struct Hit {
  static constexpr Site kShotLight = kMaxSites;   // The id is then the light's emitter.
  static constexpr Site kSheets = kMaxSites + 1;  // A shadow ray has met only sheets of glass.
  static constexpr Site kSky = kMaxSites + 2;     // Shading has found that a path met nothing.
  static constexpr uint32_t kNone = ~0U;
  static constexpr uint32_t kClearLight =
      0;  // The `shape` of a shot's light that the ray goes through.

  TriangleId id = 0;
  float distance = kInfinity;
  Site site = kNoSite;
  // Indices into the site's region. If that region is a part of a cut prototype, it lists no
  // instances, and `instance` is a number in the tracer's CarriedInstances.
  uint32_t triangle = kNone;
  uint32_t instance = kNone;
  // Two triangles of one material can share an id, and `shape_of` tells them apart. It is left out
  // of a hit that no other can still replace.
  uint32_t shape = kNone;
  uint32_t padding = 0;

  bool is_triangle() const { return site < kMaxSites; }
};

}  // namespace ferry
