#include "shading/directional_albedo.h"

#include "shading/fresnel.h"
#include "shading/microfacet.h"

namespace ferry {
namespace {

using Curve = DielectricAlbedo::Curve;

constexpr int kCosines = DielectricAlbedo::kCosines;
constexpr int kRoughnesses = 24;
constexpr int kEtas = 16;

// Each axis runs over [0, 1] as a square root, to be finest where albedo changes fastest: at
// grazing angles, at low roughness, and near eta = 1.
constexpr float kLeastRootRoughness = 0.2f;
static_assert(square(square(kLeastRootRoughness)) < VisibleFacets::kLeastAlpha);
constexpr float kMostAmplitude =
    (DielectricAlbedo::kMostEta - 1) / (DielectricAlbedo::kMostEta + 1);

float axis_of_roughness(float roughness) {
  return (std::sqrt(roughness) - kLeastRootRoughness) * (1 / (1 - kLeastRootRoughness));
}
float roughness_of_axis(float x) { return square(mix(kLeastRootRoughness, 1.0f, x)); }

float axis_of_eta(float eta) { return std::sqrt((eta - 1) / ((eta + 1) * kMostAmplitude)); }
float eta_of_axis(float x) {
  const float amplitude = square(x) * kMostAmplitude;
  return (1 + amplitude) / (1 - amplitude);
}

float node(int index, int nodes) {
  return static_cast<float>(index) / static_cast<float>(nodes - 1);
}

struct Interval {
  int first;
  float along;
};

Interval locate(float x, int nodes) {
  const float position = clamp(x, 0.0f, 1.0f) * static_cast<float>(nodes - 1);
  const int first = min(static_cast<int>(position), nodes - 2);
  return {first, position - static_cast<float>(first)};
}

// The integral of 2 cos E(cos) over the cosine, exact for a curve that is linear between nodes.
float hemispherical_average(const Curve& curve) {
  float sum = 0;
  for (int i = 0; i + 1 < kCosines; ++i) {
    const float a = node(i, kCosines);
    const float b = node(i + 1, kCosines);
    const float mean_share = (a * a * a * a + a * b * (a * a + a * b + b * b) + b * b * b * b) / 5;
    sum += curve[i] * (mean_share - square(a * a)) + curve[i + 1] * (square(b * b) - mean_share);
  }
  return sum;
}

struct Tables {
  std::array<Curve, kRoughnesses> mirror{};
  std::array<Curve, size_t{kRoughnesses} * kEtas> dielectric{};

  Tables() {
    for (int r = 0; r < kRoughnesses; ++r) {
      for (int c = 0; c < kCosines; ++c) integrate(r, c);
    }
    for (Curve& curve : dielectric) curve[kCosines] = hemispherical_average(curve);
  }

  // Over a Fibonacci lattice of visible normals, crowded toward the distribution's long tail. The
  // half of them on one side of the plane of incidence is enough.
  void integrate(int r, int c) {
    constexpr int kPoints = 144;
    constexpr int kStride = 89;
    const float cosine = max(square(node(c, kCosines)), 1e-5f);
    const Vec3f wo = {safe_sqrt(1 - square(cosine)), 0, cosine};
    const VisibleFacets facets(wo, square(roughness_of_axis(node(r, kRoughnesses))));
    std::array<float, kEtas> etas{};
    for (int e = 0; e < kEtas; ++e) etas[e] = eta_of_axis(node(e, kEtas));

    std::array<float, kEtas> sums{};
    for (int i = 0; i < kPoints; ++i) {
      const float from_tail = (static_cast<float>(i) + 0.5f) / kPoints;
      const float turns = (static_cast<float>(i * kStride % kPoints) + 0.5f) / (2 * kPoints);
      const Vec3f m = facets.sample({1 - square(from_tail), turns});
      const Vec3f wi = reflect(wo, m);
      if (wi.z <= 0) continue;
      const float weight = facets.unshadowed(wi) * 2 * from_tail / kPoints;
      mirror[r][c] += weight;
      for (int e = 0; e < kEtas; ++e) sums[e] += weight * fresnel_dielectric(dot(wo, m), etas[e]);
    }
    for (int e = 0; e < kEtas; ++e) dielectric[r * kEtas + e][c] = sums[e];
  }
};

const Tables& tables() {
  static const Tables kTables;
  return kTables;
}

}  // namespace

float mirror_albedo(float cosine, float roughness) {
  const Interval c = locate(std::sqrt(cosine), kCosines);
  const Interval r = locate(axis_of_roughness(roughness), kRoughnesses);
  const auto at = [&](const Curve& curve) {
    return mix(curve[c.first], curve[c.first + 1], c.along);
  };
  const auto& curves = tables().mirror;
  return min(mix(at(curves[r.first]), at(curves[r.first + 1]), r.along), 1.0f);
}

DielectricAlbedo::DielectricAlbedo(float roughness, float eta)
    : eta_(eta), smooth_(square(roughness) < VisibleFacets::kLeastAlpha) {
  const Interval r = locate(axis_of_roughness(roughness), kRoughnesses);
  const Interval e = locate(axis_of_eta(eta), kEtas);
  corner_ = &tables().dielectric[r.first * kEtas + e.first];
  along_roughness_ = r.along;
  along_eta_ = e.along;
}

float DielectricAlbedo::operator()(float cosine) const {
  if (smooth_) return fresnel_dielectric(cosine, eta_);
  const Interval c = locate(std::sqrt(cosine), kCosines);
  return min(mix(blend(c.first), blend(c.first + 1), c.along), 1.0f);
}

float DielectricAlbedo::blend(int entry) const {
  return mix(mix(corner_[0][entry], corner_[1][entry], along_eta_),
             mix(corner_[kEtas][entry], corner_[kEtas + 1][entry], along_eta_), along_roughness_);
}

}  // namespace ferry
