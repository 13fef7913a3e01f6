#pragma once

#include <optional>

#include "shading/directional_albedo.h"
#include "shading/fresnel.h"
#include "shading/microfacet.h"

// The terms whose sum is a Bsdf. Each is made for one wo, and is already scaled by what the layers
// above it let through. They have the same members:
//
//   importance()    roughly its albedo, and more than zero if it scatters at all
//   alpha()         its GGX alpha: one if diffuse, zero if it is a delta lobe
//   evaluate(wi)    its value and its own density; not for a delta lobe
//   sample(u, v)    a direction, where v chooses between reflection and transmission
namespace ferry {

struct BsdfValue {
  Rgb value;  // f(wo, wi) |cos(wi)|
  float pdf = 0;
};

struct LobeSample {
  Vec3f wi;
  Rgb delta_weight;  // For a delta lobe alone; any other is weighed by evaluating it.
};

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

// Reflection from facets that are part metal and part dielectric.
struct ReflectionLobe {
  VisibleFacets facets;
  Rgb dielectric;  // Multiplies the Fresnel term of `eta`.
  float eta = 1;
  Rgb metal;  // Multiplies `metal_fresnel`.
  MetalFresnel metal_fresnel;
  float albedo = 0;

  float importance() const { return albedo; }
  float alpha() const { return facets.smooth() ? 0 : facets.alpha(); }
  BsdfValue evaluate(Vec3f wi) const;
  std::optional<LobeSample> sample(Vec2f u, float u_side) const;

 private:
  Rgb reflectance(float cosine) const;
};

// Reflection and refraction at the boundary of a solid (Walter et al. 2007), or at a sheet, whose
// transmission is the mirror image of its reflection.
struct GlassLobe {
  VisibleFacets facets;
  float eta = 1;
  bool sheet = false;
  float weight = 0;
  Rgb tint;  // Of transmitted light.

  float importance() const { return weight; }
  float alpha() const { return facets.smooth() ? 0 : facets.alpha(); }
  BsdfValue evaluate(Vec3f wi) const;
  std::optional<LobeSample> sample(Vec2f u, float u_side) const;

 private:
  float reflectance(float cosine) const;
  Rgb transmitted_radiance() const;
  float transmission_pdf(Vec3f wi) const;
};

}  // namespace ferry
