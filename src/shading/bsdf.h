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
  bool spreads_through() const { return spreads_through_; }

  // The far side's index of refraction over the viewer's: one, except for solid glass.
  float eta() const {
    return layers_ && layers_->glass && !layers_->glass->sheet ? layers_->glass->eta : 1;
  }

 private:
  void add_layers(const SurfaceParameters& surface, Vec3f wo, bool from_outside);
  BsdfValue evaluate_layers(Vec3f wi) const;
  std::optional<BsdfSample> sample_layers(Vec2f u_direction, float u_lobe) const;

  // Calls visit(lobe, chance of choosing it) for each lobe that scatters any light.
  template <typename Visit>
  void for_each_lobe(Visit visit) const;

  // Most surfaces are plain Lambertian, and pay for nothing more: they have no `layers_`.
  Rgb lambert_;
  std::optional<Layers> layers_;
  float per_importance_ = 1;
  bool spreads_ = false;
  bool spreads_through_ = false;
};

// The overall colour, for the albedo AOV.
Rgb albedo(const SurfaceParameters& surface);

inline Bsdf::Bsdf(const SurfaceParameters& surface, Vec3f wo, bool from_outside) {
  if (surface.metalness > 0 || surface.specular_weight > 0 || surface.transmission_weight > 0 ||
      surface.coat_weight > 0 || !is_black(surface.diffuse_transmission)) {
    add_layers(surface, wo, from_outside);
  } else {
    lambert_ = saturate(surface.base_color);
    spreads_ = !is_black(lambert_);
  }
}

inline BsdfValue Bsdf::evaluate(Vec3f wi) const {
  if (layers_) return evaluate_layers(wi);
  const float pdf = max(0.0f, wi.z) * kInversePi;
  return {lambert_ * pdf, pdf};
}

inline std::optional<BsdfSample> Bsdf::sample(Vec2f u_direction, float u_lobe) const {
  if (layers_) return sample_layers(u_direction, u_lobe);
  const Vec3f wi = sample_cosine_hemisphere(u_direction);
  if (!spreads_ || wi.z == 0) return std::nullopt;
  return BsdfSample{wi, lambert_, wi.z * kInversePi, 1};
}

}  // namespace ferry
