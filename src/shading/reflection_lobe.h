#pragma once

#include "shading/fresnel.h"
#include "shading/lobe.h"
#include "shading/microfacet.h"

namespace ferry {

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

inline Rgb ReflectionLobe::reflectance(float cosine) const {
  Rgb sum;
  if (!is_black(dielectric)) sum += dielectric * fresnel_dielectric(cosine, eta);
  if (!is_black(metal)) sum += metal * metal_fresnel(cosine);
  return sum;
}

inline BsdfValue ReflectionLobe::evaluate(Vec3f wi) const {
  if (wi.z <= 0) return {};
  const Halfway half(facets.wo(), wi);
  const float pdf = facets.reflection_pdf(half.m);
  return {reflectance(half.cosine) * (pdf * facets.unshadowed(wi)), pdf};
}

inline std::optional<LobeSample> ReflectionLobe::sample(Vec2f u, float /*u_side*/) const {
  const Vec3f wo = facets.wo();
  if (facets.smooth()) return LobeSample{reflect(wo, kShadingNormal), reflectance(wo.z)};
  const Vec3f wi = reflect(wo, facets.sample(u));
  if (wi.z <= 0) return std::nullopt;
  return LobeSample{wi};
}

}  // namespace ferry
