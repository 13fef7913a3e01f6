#pragma once

#include <optional>

#include "bake/items.h"
#include "bake/material_table.h"
#include "geometry/anchor_grid.h"
#include "geometry/overlap.h"
#include "shading/lights/moving_rows.h"

namespace ferry {

// The light table cannot run a network, so a glow that one computes is left to the rays that hit
// it.
inline bool emits(const BakedMaterial& material) {
  return !is_black(material.parameters.emission) && !material.network.facts().stores_emission;
}

// Any other primitive that emits is found only by the rays that happen to hit it.
template <typename T>
inline constexpr bool kCanBeTableLight =
    std::is_same_v<T, LooseTriangle> || std::is_same_v<T, LooseMovingTriangle>;

// A triangle's row in the light table. There is none unless it emits, and none for a cut-out, whose
// mask is not on every worker.
std::optional<EmissiveTriangle> light_of(const LooseTriangle& triangle,
                                         const BakedMaterial& material);
std::optional<EmissiveTriangle> light_of(const LooseMovingTriangle& triangle,
                                         const BakedMaterial& material);
inline std::optional<RowMotion> row_motion_of(const LooseTriangle&) { return std::nullopt; }
std::optional<RowMotion> row_motion_of(const LooseMovingTriangle& triangle);

struct AnchoredLight {
  EmissiveTriangle light;
  Vec3f anchor;
  std::optional<RowMotion> motion{};
};

// The light with these corners of scene space.
AnchoredLight anchored(EmissiveTriangle light, const ExactCorners& corners, AnchorGrid grid);

// Moves the lights of a prototype to where one instance shows them.
class LightPlacer {
 public:
  explicit LightPlacer(const Instance& instance, const PoseChange& change = {})
      : instance_(instance.id),
        object_(instance.pose.object),
        to_object_(to_double(instance.pose.to_object)),
        to_world_(instance.pose.to_world(instance.excess)),
        change_(change) {}

  AnchoredLight operator()(EmissiveTriangle light, AnchorGrid grid) const;
  // The same, for a light that may move in its prototype or with the instance. It is nothing if the
  // two are never there together.
  std::optional<AnchoredLight> operator()(const EmissiveTriangle& light, const RowMotion* own,
                                          AnchorGrid grid) const;

 private:
  float slack_of(const Corners& corners) const;

  uint64_t instance_;
  NameKey object_;
  Matrix3d to_object_;
  Transform to_world_;
  PoseChange change_;
};

}  // namespace ferry
