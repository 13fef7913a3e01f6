#pragma once

#include "base/math/lanes.h"

// The share of unpolarised light that a smooth boundary reflects. Cosines are in [0, 1], and eta is
// the far side's index of refraction over the near side's.
namespace ferry {

inline Floats fresnel_dielectric(Floats cosine, Floats eta) {
  const Floats g_squared = (square(eta) - 1) + square(cosine);
  const Floats g = safe_sqrt(g_squared);
  const Floats p = square(eta) * cosine;
  const Floats both = square((cosine - g) / (cosine + g)) + square((p - g) / (p + g));
  return select(g_squared > 0, both / 2, 1);
}

// Scaled by a weight, except where the reflection is total.
inline Floats fresnel_weighted(Floats cosine, Floats eta, Floats weight) {
  const Floats clear = fresnel_dielectric(cosine, eta);
  return select(clear < 1, min(clear * weight, 1), clear);
}

// Of a ray that has been refracted into the denser side.
inline Floats refracted_cosine(Floats cosine, Floats eta) {
  return safe_sqrt(1 - (1 - square(cosine)) / square(eta));
}

// Of both faces of a sheet, with all the bounces between them, given that of one face.
inline Floats fresnel_sheet(Floats face) { return 2 * face / (1 + face); }

// How far Schlick's curve has gone from its value face on toward one.
inline Floats schlick_weight(Floats cosine) { return square(square(1 - cosine)) * (1 - cosine); }

// A metal, by Kutz, Hasan and Edmondson's F82-tint model (2021): Schlick's curve from `face_on`,
// pulled down near the edge so that at 82 degrees it is multiplied by `edge_tint`.
class MetalFresnel {
 public:
  MetalFresnel() = default;
  MetalFresnel(WideRgb face_on, WideRgb edge_tint) : face_on_(face_on) {
    constexpr float kCos82 = 1.0f / 7;
    dip_ = schlick(kCos82) * (WideRgb::gray(1) - edge_tint) / dip_shape(kCos82);
  }

  WideRgb operator()(Floats cosine) const {
    return saturate(schlick(cosine) - dip_ * dip_shape(cosine));
  }

 private:
  static Floats dip_shape(Floats cosine) { return cosine * schlick_weight(cosine) * (1 - cosine); }
  WideRgb schlick(Floats cosine) const {
    return mix(face_on_, WideRgb::gray(1), schlick_weight(cosine));
  }

  WideRgb face_on_;
  WideRgb dip_;
};

}  // namespace ferry
