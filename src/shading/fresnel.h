#pragma once

#include "base/rgb.h"

// The share of unpolarised light that a smooth boundary reflects. Cosines are in [0, 1], and eta is
// the far side's index of refraction over the near side's.
namespace ferry {

inline float fresnel_dielectric(float cosine, float eta) {
  const float g_squared = (square(eta) - 1) + square(cosine);
  const float g = safe_sqrt(g_squared);
  const float p = square(eta) * cosine;
  const float both = square((cosine - g) / (cosine + g)) + square((p - g) / (p + g));
  return g_squared > 0 ? both / 2 : 1;
}

// Of both faces of a sheet, with all the bounces between them.
inline float fresnel_sheet(float cosine, float eta) {
  const float face = fresnel_dielectric(cosine, eta);
  return 2 * face / (1 + face);
}

// A metal, by Kutz, Hasan and Edmondson's F82-tint model (2021): Schlick's curve from `face_on`,
// pulled down near the edge so that at 82 degrees it is multiplied by `edge_tint`.
class MetalFresnel {
 public:
  MetalFresnel() = default;
  MetalFresnel(Rgb face_on, Rgb edge_tint) : face_on_(face_on) {
    constexpr float kCos82 = 1.0f / 7;
    dip_ = schlick(kCos82) * (Rgb::gray(1) - edge_tint) / dip_shape(kCos82);
  }

  Rgb operator()(float cosine) const {
    return saturate(schlick(cosine) - dip_ * dip_shape(cosine));
  }

 private:
  static float fifth_power(float x) { return square(square(x)) * x; }
  static float dip_shape(float cosine) { return cosine * fifth_power(1 - cosine) * (1 - cosine); }
  Rgb schlick(float cosine) const { return mix(face_on_, Rgb::gray(1), fifth_power(1 - cosine)); }

  Rgb face_on_;
  Rgb dip_;
};

}  // namespace ferry
