#pragma once

#include "geometry/ray.h"
#include "scene/scene_map.h"

namespace ferry {

// What a ray has met. A search finds the least (distance, id, shape) among the scene's primitives.
struct Hit {
  enum class Kind : uint8_t {
    kNothing,
    kPrimitive,
    // Shading finds these three, once the search is over.
    kShotLight,
    kClearLight,  // One of the shot's lights, which the ray goes through.
    kSky,
    // A shadow ray learns only one of these, or nothing.
    kSheets,  // It has met sheets of glass, and nothing else.
    kBlocked,
  };
  // How a primitive stands in the world.
  enum class Placement : uint8_t {
    kDirect,
    kListed,   // By one of the site's instances of whole prototypes.
    kCarried,  // By a cut instance or one that moves, which is in the tracer's CarriedInstances.
  };

  bool is_primitive() const { return kind == Kind::kPrimitive; }
  bool is_shot_light() const { return kind == Kind::kShotLight || kind == Kind::kClearLight; }
  // Of a shadow ray, which names no primitive: see scene/primitives/bricks.h.
  uint32_t& cut_threads() { return primitive; }
  uint32_t cut_threads() const { return primitive; }

  TriangleId id = 0;
  float distance = kInfinity;
  Site site = 0;
  uint32_t primitive =
      0;  // Its place among those of its kind: the region's, or the shot's emitters.
  uint32_t instance = 0;  // Its place in the list that `placement` names.
  // Two primitives of one material can share an id, and this hash tells them apart. A hit that no
  // other can still replace need not have it.
  uint32_t shape = UINT32_MAX;
  Kind kind = Kind::kNothing;
  uint8_t primitive_kind = 0;  // Its number in Primitives.
  Placement placement = Placement::kDirect;
  bool is_own = false;  // This process found it, so its numbers need no check. It never travels.
};

}  // namespace ferry
