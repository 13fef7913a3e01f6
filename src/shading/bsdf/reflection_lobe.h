#pragma once

#include "shading/bsdf/fresnel.h"
#include "shading/bsdf/lobe.h"
#include "shading/bsdf/microfacet.h"

namespace ferry {

// Reflection from facets that are part metal and part dielectric.
struct ReflectionLobe {
  VisibleFacets facets;
  WideRgb dielectric;  // Multiplies the Fresnel term of `eta`.
  Floats eta = 1;
  WideRgb metal;  // Multiplies `metal_fresnel`.
  MetalFresnel metal_fresnel;
  // Multiplies it too, at the angle to which a coat of this index bends the light.
  WideRgb coated_metal;
  Floats coat_eta = 1;
  Floats albedo = 0;

  Floats importance() const { return albedo; }
  Floats alpha() const { return facets.alpha(); }
  BsdfValues evaluate(const WideVec3& wi) const;
  LobeSamples sample(WideVec2 u, Floats u_side) const;

 private:
  WideRgb reflectance(Floats cosine) const;
};

inline WideRgb ReflectionLobe::reflectance(Floats cosine) const {
  WideRgb sum;
  if (any(!is_black(dielectric))) sum += dielectric * fresnel_dielectric(cosine, eta);
  if (any(!is_black(metal))) sum += metal * metal_fresnel(cosine);
  if (any(!is_black(coated_metal)))
    sum += coated_metal * metal_fresnel(refracted_cosine(cosine, coat_eta));
  return sum;
}

inline BsdfValues ReflectionLobe::evaluate(const WideVec3& wi) const {
  const Halfway half(facets.wo(), wi);
  const Floats pdf = facets.reflection_pdf(half.m);
  return select(wi.z > 0, {reflectance(half.cosine) * (pdf * facets.unshadowed(wi)), pdf},
                BsdfValues{});
}

inline LobeSamples ReflectionLobe::sample(WideVec2 u, Floats /*u_side*/) const {
  const WideVec3 wo = facets.wo();
  const WideVec3 wi = reflect(wo, facets.sample_unless_smooth(u));
  return {wi.z > 0, wi, any(facets.smooth()) ? reflectance(wo.z) : WideRgb{}};
}

}  // namespace ferry
