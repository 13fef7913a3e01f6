#pragma once

#include <optional>

#include "base/math/basis.h"
#include "shading/bsdf/directional_albedo.h"
#include "shading/bsdf/lobe.h"
#include "shading/bsdf/oren_nayar.h"

namespace ferry {

// The outside of a dielectric layer, which reflects `weight` of what a clear one would. At a
// weight of zero it changes no bit.
class Interface {
 public:
  Interface(Floats roughness, Floats eta, Floats weight)
      : albedo_(roughness, eta), weight_(weight), mean_(weight * albedo_.average()) {}

  Floats reflected(Floats cosine) const { return weight_ * albedo_(cosine); }
  Floats mean_reflected() const { return mean_; }
  // How diffuse light from below leaves, relative to Lambert's law. It averages to one.
  Floats exit_profile(Floats cosine) const { return (1 - reflected(cosine)) / (1 - mean_); }

 private:
  DielectricAlbedo albedo_;
  Floats weight_;
  Floats mean_;
};

// Diffuse reflection and transmission. Reflected light leaves through the outermost interface,
// which makes the lobe reciprocal under any one of them.
struct DiffuseLobe {
  WideRgb bare;    // The albedo that leaves through `specular`, or directly if there is none.
  WideRgb coated;  // The albedo that leaves through `coat`.
  WideRgb transmitted;
  std::optional<Interface> specular;
  std::optional<Interface> coat;
  std::optional<OrenNayar> rough;
  // In the `tilted` lanes, reflection follows the cosine to this normal and not to +z.
  Mask tilted = false;
  WideVec3 normal;
  std::optional<WideVec3> coat_normal;  // If it is not +z.

  Floats importance() const { return average(bare + coated + transmitted); }
  static Floats alpha() { return 1; }
  BsdfValues evaluate(const WideVec3& wi) const;
  LobeSamples sample(WideVec2 u, Floats u_side) const;

 private:
  Floats transmission_chance() const;
};

inline Floats DiffuseLobe::transmission_chance() const {
  return select(is_black(transmitted), 0, average(transmitted) / importance());
}

inline BsdfValues DiffuseLobe::evaluate(const WideVec3& wi) const {
  Floats lambert = abs(wi.z) * kInversePi;
  if (any(tilted))
    lambert = select(tilted && wi.z > 0, max(0, dot(wi, normal)) * kInversePi, lambert);
  WideRgb albedo = bare;
  if (specular) albedo *= specular->exit_profile(wi.z);
  if (coat) albedo += coated * coat->exit_profile(coat_normal ? dot(wi, *coat_normal) : wi.z);
  if (rough) albedo *= (*rough)(wi);
  const Floats through = transmission_chance();
  return {select(wi.z <= 0, transmitted, albedo) * lambert,
          select(wi.z <= 0, through, 1 - through) * lambert};
}

inline LobeSamples DiffuseLobe::sample(WideVec2 u, Floats u_side) const {
  const WideVec3 wi = sample_cosine_hemisphere(u);
  const Mask through = u_side < transmission_chance();
  if (!any(tilted)) return {true, select(through, other_side(wi), wi)};
  const WideVec3 reflected = select(tilted, BasisOf<Floats>::around(normal).to_world(wi), wi);
  return {through || !tilted || reflected.z > 0, select(through, other_side(wi), reflected)};
}

}  // namespace ferry
