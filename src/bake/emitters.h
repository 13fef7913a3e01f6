#pragma once

#include <optional>

#include "bake/items.h"
#include "bake/material_table.h"
#include "geometry/anchor_grid.h"
#include "geometry/overlap.h"
#include "shading/lights/emissive_triangle.h"

namespace ferry {

inline bool emits(const BakedMaterial& material) { return !is_black(material.parameters.emission); }

// Any other primitive that emits is found only by the rays that happen to hit it.
template <typename T>
inline constexpr bool kCanBeTableLight = std::is_same_v<T, LooseTriangle>;

// A triangle's row in the light table. There is none unless it emits, and none for a cut-out, whose
// mask is not on every worker.
std::optional<EmissiveTriangle> light_of(const LooseTriangle& triangle,
                                         const BakedMaterial& material);

struct AnchoredLight {
  EmissiveTriangle light;
  Vec3f anchor;
};

// The light with these corners of scene space.
AnchoredLight anchored(EmissiveTriangle light, const ExactCorners& corners, AnchorGrid grid);

// Moves the lights of a prototype to where one instance shows them.
class LightPlacer {
 public:
  explicit LightPlacer(const Instance& instance)
      : instance_(instance.id),
        object_(instance.pose.object),
        to_object_(to_double(instance.pose.to_object)),
        to_world_(instance.pose.to_world(instance.excess)) {}

  AnchoredLight operator()(EmissiveTriangle light, AnchorGrid grid) const;

 private:
  float slack_of(const Corners& corners) const;

  uint64_t instance_;
  NameKey object_;
  Matrix3d to_object_;
  Transform to_world_;
};

}  // namespace ferry
