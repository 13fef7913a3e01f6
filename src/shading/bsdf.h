#pragma once

#include <optional>

#include "base/vector.h"
#include "shading/layers.h"
#include "shading/surface_parameters.h"

namespace ferry {

struct BsdfSample {
  Vec3f wi;
  Rgb weight;           // f(wo, wi) |cos(wi)| / pdf
  float pdf = 0;        // Over solid angle, as `evaluate` gives it; zero for a delta lobe.
  float roughness = 0;  // The GGX alpha of the chosen lobe, one if diffuse. It widens the ray cone.
};

// How one point of a surface scatters toward one direction. Directions point away from the surface,
// in a basis whose +z is the shading normal on the viewer's side, so wo.z > 0.
class Bsdf {
 public:
  // `from_outside` says whether the viewer is on the side that the geometric normal faces.
  Bsdf(const SurfaceParameters& surface, Vec3f wo, bool from_outside);

  // Leaves out delta lobes.
  BsdfValue evaluate(Vec3f wi) const;
  std::optional<BsdfSample> sample(Vec2f u_direction, float u_lobe) const;

  // Whether `evaluate` can be other than zero at all, and whether it can for wi.z < 0.
  bool spreads() const { return spreads_; }
  bool spreads_through() const;

 private:
  // Calls visit(lobe, chance of choosing it) for each lobe that scatters any light.
  template <typename Visit>
  void for_each_lobe(Visit visit) const;

  Layers layers_;
  float per_importance_ = 1;
  bool spreads_ = false;
};

// The overall colour, for the albedo AOV.
Rgb albedo(const SurfaceParameters& surface);

}  // namespace ferry
