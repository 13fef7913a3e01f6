#pragma once

#include "shading/bsdf/fresnel.h"
#include "shading/bsdf/lobe.h"
#include "shading/bsdf/microfacet.h"

namespace ferry {

// Reflection and refraction at the boundary of a solid (Walter et al. 2007), or at a sheet, whose
// transmission is the mirror image of its reflection. A pane is a sheet that lets light straight
// through, even if its reflection has been made rough.
struct GlassLobe {
  VisibleFacets facets;
  Floats eta = 1;
  Mask sheet = false;
  Mask pane = false;
  Floats weight = 0;
  WideRgb tint;                // Of transmitted light.
  Floats specular_weight = 1;  // Of the Fresnel term.
  WideRgb specular_tint = WideRgb::gray(1);

  Floats importance() const { return weight; }
  Floats alpha() const { return facets.alpha(); }
  BsdfValues evaluate(const WideVec3& wi) const;
  LobeSamples sample(WideVec2 u, Floats u_side) const;
  // The share of light that goes straight through. It is black except for a pane.
  WideRgb straight_through() const;

 private:
  Floats reflectance(Floats cosine) const;
  WideRgb transmitted_radiance() const;
  Floats refraction_pdf(const WideVec3& wi) const;
};

inline Floats GlassLobe::reflectance(Floats cosine) const {
  const Floats face = fresnel_weighted(select(pane, facets.wo().z, cosine), eta, specular_weight);
  return select(sheet, fresnel_sheet(face), face);
}

// Radiance is denser by eta^2 inside a solid, as refraction packs it into a narrower cone.
inline WideRgb GlassLobe::transmitted_radiance() const {
  return tint * select(sheet, weight, weight / square(eta));
}

inline WideRgb GlassLobe::straight_through() const {
  return select(pane, transmitted_radiance() * (1 - reflectance(facets.wo().z)), WideRgb{});
}

inline Floats GlassLobe::refraction_pdf(const WideVec3& wi) const {
  const WideVec3 sum = facets.wo() + wi * eta;
  const WideVec3 m = normalize(select(sum.z < 0, -sum, sum));
  const Floats cos_o = dot(facets.wo(), m);
  const Floats cos_i = -dot(wi, m);
  return select(
      cos_o > 0 && cos_i > 0,
      (1 - reflectance(cos_o)) * facets.pdf(m) * square(eta) * cos_i / length_squared(sum), 0);
}

inline BsdfValues GlassLobe::evaluate(const WideVec3& wi) const {
  const Mask through = wi.z < 0;
  const Halfway half(facets.wo(), select(through, other_side(wi), wi));
  const Floats reflected = reflectance(half.cosine);
  Floats pdf = select(through, 1 - reflected, reflected) * facets.reflection_pdf(half.m);
  if (any(through && !sheet)) pdf = select(through && !sheet, refraction_pdf(wi), pdf);
  pdf = select(through && pane, 0, pdf);
  return {select(through, transmitted_radiance(), specular_tint * weight) *
              (pdf * facets.unshadowed(wi)),
          pdf};
}

inline LobeSamples GlassLobe::sample(WideVec2 u, Floats u_side) const {
  const WideVec3& wo = facets.wo();
  const WideVec3 m = facets.sample_unless_smooth(u);
  const WideVec3 mirrored = reflect(wo, m);
  const WideVec3 through =
      select(sheet, select(pane, -wo, other_side(mirrored)), normalize(refract(wo, m, eta)));
  const Mask reflects = u_side < reflectance(max(dot(wo, m), 0));
  return {select(reflects, mirrored.z, -through.z) > 0, select(reflects, mirrored, through),
          select(reflects, specular_tint * weight, transmitted_radiance()), pane && !reflects};
}

}  // namespace ferry
