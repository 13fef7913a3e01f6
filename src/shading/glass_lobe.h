#pragma once

#include "shading/fresnel.h"
#include "shading/lobe.h"
#include "shading/microfacet.h"

namespace ferry {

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

inline float GlassLobe::reflectance(float cosine) const {
  return sheet ? fresnel_sheet(cosine, eta) : fresnel_dielectric(cosine, eta);
}

// Radiance is denser by eta^2 inside a solid, as refraction packs it into a narrower cone.
inline Rgb GlassLobe::transmitted_radiance() const {
  return tint * (sheet ? weight : weight / square(eta));
}

inline float GlassLobe::transmission_pdf(Vec3f wi) const {
  const Vec3f wo = facets.wo();
  if (sheet) {
    const Halfway half(wo, other_side(wi));
    return (1 - reflectance(half.cosine)) * facets.reflection_pdf(half.m);
  }
  const Vec3f sum = wo + wi * eta;
  const Vec3f m = normalize(sum.z < 0 ? -sum : sum);
  const float cos_o = dot(wo, m);
  const float cos_i = -dot(wi, m);
  if (!(cos_o > 0 && cos_i > 0)) return 0;
  return (1 - reflectance(cos_o)) * facets.pdf(m) * square(eta) * cos_i / length_squared(sum);
}

inline BsdfValue GlassLobe::evaluate(Vec3f wi) const {
  if (wi.z < 0) {
    const float pdf = transmission_pdf(wi);
    return {transmitted_radiance() * (pdf * facets.unshadowed(wi)), pdf};
  }
  const Halfway half(facets.wo(), wi);
  const float pdf = reflectance(half.cosine) * facets.reflection_pdf(half.m);
  return {Rgb::gray(weight * pdf * facets.unshadowed(wi)), pdf};
}

inline std::optional<LobeSample> GlassLobe::sample(Vec2f u, float u_side) const {
  const Vec3f wo = facets.wo();
  const Vec3f m = facets.smooth() ? kShadingNormal : facets.sample(u);
  const Vec3f mirrored = reflect(wo, m);
  if (u_side < reflectance(max(dot(wo, m), 0.0f))) {
    if (mirrored.z <= 0) return std::nullopt;
    return LobeSample{mirrored, Rgb::gray(weight)};
  }
  const Vec3f wi = sheet ? other_side(mirrored) : normalize(refract(wo, m, eta));
  if (wi.z >= 0) return std::nullopt;
  return LobeSample{wi, transmitted_radiance()};
}

}  // namespace ferry
