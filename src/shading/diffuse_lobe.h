#pragma once

#include "shading/directional_albedo.h"
#include "shading/lobe.h"

namespace ferry {

// The outside of a dielectric layer, which reflects `weight` of what a clear one would.
class Interface {
 public:
  Interface(float roughness, float eta, float weight)
      : albedo_(roughness, eta), weight_(weight), mean_(weight * albedo_.average()) {}

  float reflected(float cosine) const { return weight_ * albedo_(cosine); }
  float mean_reflected() const { return mean_; }
  // How diffuse light from below leaves, relative to Lambert's law. It averages to one.
  float exit_profile(float cosine) const { return (1 - reflected(cosine)) / (1 - mean_); }

 private:
  DielectricAlbedo albedo_;
  float weight_;
  float mean_;
};

// Lambertian reflection and transmission. Reflected light leaves through the outermost interface,
// which makes the lobe reciprocal under any one of them.
struct DiffuseLobe {
  Rgb bare;    // The albedo that leaves through `specular`, or directly if there is none.
  Rgb coated;  // The albedo that leaves through `coat`.
  Rgb transmitted;
  std::optional<Interface> specular;
  std::optional<Interface> coat;

  float importance() const { return average(bare + coated + transmitted); }
  static float alpha() { return 1; }
  BsdfValue evaluate(Vec3f wi) const;
  std::optional<LobeSample> sample(Vec2f u, float u_side) const;

 private:
  float transmission_chance() const;
};

inline float DiffuseLobe::transmission_chance() const {
  return is_black(transmitted) ? 0 : average(transmitted) / importance();
}

inline BsdfValue DiffuseLobe::evaluate(Vec3f wi) const {
  const float lambert = std::abs(wi.z) * kInversePi;
  if (wi.z <= 0) return {transmitted * lambert, transmission_chance() * lambert};
  Rgb albedo = bare;
  if (specular) albedo *= specular->exit_profile(wi.z);
  if (coat) albedo += coated * coat->exit_profile(wi.z);
  return {albedo * lambert, (1 - transmission_chance()) * lambert};
}

inline std::optional<LobeSample> DiffuseLobe::sample(Vec2f u, float u_side) const {
  const Vec3f wi = sample_cosine_hemisphere(u);
  return LobeSample{u_side < transmission_chance() ? other_side(wi) : wi};
}

}  // namespace ferry
