#pragma once

#include "base/math/lanes.h"
#include "base/sampling/warp.h"
#include "shading/bsdf/fresnel.h"

namespace ferry {

inline WideVec3 shading_normal() { return {0, 0, 1}; }

// The GGX distribution of facet normals as seen from one direction, wo.z > 0, with Smith's
// height-correlated masking. Light that meets a second facet is lost.
class VisibleFacets {
 public:
  // Below this alpha a surface is a mirror: its blur would be under a quarter of a degree.
  static constexpr float kLeastAlpha = 2e-3f;

  // The alpha along x is `alpha` times `aspect`, and that along y is `alpha` over it.
  VisibleFacets(WideVec3 wo, Floats alpha, Floats aspect = 1)
      : wo_(wo), alpha_(alpha), aspect_{aspect, 1 / aspect}, stretched_wo_(stretched(wo)) {}

  const WideVec3& wo() const { return wo_; }
  Floats alpha() const { return select(smooth(), 0, alpha_); }
  Mask smooth() const { return alpha_ < kLeastAlpha; }
  Mask anisotropic() const { return !(aspect_.x == 1); }
  WideVec2 alphas() const { return aspect_ * alpha_; }
  // The direction of wo once the surface is stretched to alpha = 1.
  WideVec3 stretched_view() const {
    return WideVec3{alphas().x * wo_.x, alphas().y * wo_.y, wo_.z} / stretched_wo_;
  }

  // Stretched to alpha = 1, the surface is a hemisphere, whose reflections fill a spherical cap
  // uniformly (Dupuy and Benyoub 2023).
  WideVec3 sample(WideVec2 u) const {
    const WideVec3 view = stretched_view();
    const WideVec3 half = view + sample_cone(u, 1 + view.z);
    return normalize_or({alphas().x * half.x, alphas().y * half.y, half.z}, shading_normal());
  }

  // The same, but a mirror has only the one normal.
  WideVec3 sample_unless_smooth(WideVec2 u) const {
    return select(smooth(), shading_normal(), sample(u));
  }

  // The density of the mirror direction about a sampled normal m.
  Floats reflection_pdf(WideVec3 m) const {
    const Floats spread = square(m.x * aspect_.y) + square(m.y * aspect_.x) + square(alpha_ * m.z);
    return square(alpha_) / (2 * kPi * square(spread) * (wo_.z + stretched_wo_));
  }

  // The density of m itself, for dot(wo, m) > 0.
  Floats pdf(WideVec3 m) const { return 4 * dot(wo_, m) * reflection_pdf(m); }

  // The chance that a facet seen from wo is also seen from wi, which may be on either side.
  Floats unshadowed(WideVec3 wi) const {
    const Floats cos_i = abs(wi.z);
    return cos_i * (wo_.z + stretched_wo_) / (wo_.z * stretched(wi) + cos_i * stretched_wo_);
  }

 private:
  Floats stretched(WideVec3 w) const {
    return sqrt(square(alpha_) * (square(w.x * aspect_.x) + square(w.y * aspect_.y)) + square(w.z));
  }

  WideVec3 wo_;
  Floats alpha_;
  WideVec2 aspect_;
  Floats stretched_wo_;  // The length of wo once the surface is stretched to alpha = 1.
};

// The facet that mirrors one direction into the other, and the cosine of either against it.
struct Halfway {
  WideVec3 m;
  Floats cosine;

  Halfway(WideVec3 wo, WideVec3 wi)
      : m(normalize_or(wo + wi, shading_normal())), cosine(clamp(dot(wo, m), 0.0f, 1.0f)) {}
};

inline WideVec3 reflect(WideVec3 w, WideVec3 m) { return 2 * dot(w, m) * m - w; }

// For dot(w, m) > 0, short of total internal reflection.
inline WideVec3 refract(WideVec3 w, WideVec3 m, Floats eta) {
  const Floats cosine = dot(w, m);
  return (m * (cosine - safe_sqrt((square(eta) - 1) + square(cosine))) - w) / eta;
}

// The share of what the facet m reflects that gets away from the surface.
inline Floats escaping_reflection(const VisibleFacets& facets, const WideVec3& m) {
  const WideVec3 wi = reflect(facets.wo(), m);
  return select(wi.z > 0, facets.unshadowed(wi), 0);
}

// The same for a facet of solid glass, with what it lets through.
inline Floats escaping_glass(const VisibleFacets& facets, const WideVec3& m, Floats eta,
                             Floats specular_weight = 1) {
  const WideVec3 wi = refract(facets.wo(), m, eta);
  return mix(select(wi.z < 0, facets.unshadowed(wi), 0), escaping_reflection(facets, m),
             fresnel_weighted(dot(facets.wo(), m), eta, specular_weight));
}

}  // namespace ferry
