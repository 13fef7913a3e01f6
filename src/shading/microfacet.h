#pragma once

#include "base/warp.h"

namespace ferry {

inline constexpr Vec3f kShadingNormal = {0, 0, 1};

// The isotropic GGX distribution of facet normals as seen from one direction, wo.z > 0, with
// Smith's height-correlated masking. Light that meets a second facet is lost.
class VisibleFacets {
 public:
  // Below this alpha a surface is a mirror: its blur would be under a quarter of a degree.
  static constexpr float kLeastAlpha = 2e-3f;

  VisibleFacets(Vec3f wo, float alpha) : wo_(wo), alpha_(alpha), stretched_wo_(stretched(wo)) {}

  Vec3f wo() const { return wo_; }
  float alpha() const { return alpha_; }
  bool smooth() const { return alpha_ < kLeastAlpha; }

  // Stretched to alpha = 1, the surface is a hemisphere, whose reflections fill a spherical cap
  // uniformly (Dupuy and Benyoub 2023).
  Vec3f sample(Vec2f u) const {
    const Vec3f view = Vec3f{alpha_ * wo_.x, alpha_ * wo_.y, wo_.z} / stretched_wo_;
    const Vec3f half = view + sample_cone(u, 1 + view.z);
    return normalize_or({alpha_ * half.x, alpha_ * half.y, half.z}, kShadingNormal);
  }

  // The density of the mirror direction about a sampled normal m.
  float reflection_pdf(Vec3f m) const {
    const float spread = square(m.x) + square(m.y) + square(alpha_ * m.z);
    return square(alpha_) / (2 * kPi * square(spread) * (wo_.z + stretched_wo_));
  }

  // The density of m itself, for dot(wo, m) > 0.
  float pdf(Vec3f m) const { return 4 * dot(wo_, m) * reflection_pdf(m); }

  // The chance that a facet seen from wo is also seen from wi, which may be on either side.
  float unshadowed(Vec3f wi) const {
    const float cos_i = std::abs(wi.z);
    return cos_i * (wo_.z + stretched_wo_) / (wo_.z * stretched(wi) + cos_i * stretched_wo_);
  }

 private:
  float stretched(Vec3f w) const {
    return std::sqrt(square(alpha_) * (square(w.x) + square(w.y)) + square(w.z));
  }

  Vec3f wo_;
  float alpha_;
  float stretched_wo_;  // The length of wo once the surface is stretched to alpha = 1.
};

// The facet that mirrors one direction into the other, and the cosine of either against it.
struct Halfway {
  Vec3f m;
  float cosine;

  Halfway(Vec3f wo, Vec3f wi)
      : m(normalize_or(wo + wi, kShadingNormal)), cosine(clamp(dot(wo, m), 0.0f, 1.0f)) {}
};

inline Vec3f reflect(Vec3f w, Vec3f m) { return 2 * dot(w, m) * m - w; }

// For dot(w, m) > 0, short of total internal reflection.
inline Vec3f refract(Vec3f w, Vec3f m, float eta) {
  const float cosine = dot(w, m);
  return (m * (cosine - safe_sqrt((square(eta) - 1) + square(cosine))) - w) / eta;
}

}  // namespace ferry
