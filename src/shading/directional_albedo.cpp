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

constexpr float node(int index, int nodes) {
  return static_cast<float>(index) / static_cast<float>(nodes - 1);
}

constexpr auto kEtaNodes = [] {
  std::array<float, kEtas> etas{};
  for (int e = 0; e < kEtas; ++e) {
    const float amplitude = square(node(e, kEtas)) * kMostAmplitude;
    etas[e] = (1 + amplitude) / (1 - amplitude);
  }
  return etas;
}();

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

// Calls `visit(facets, m, share)` over a Fibonacci lattice of visible normals, crowded toward the
// distribution's long tail. The half of them on one side of the plane of incidence is enough.
template <typename Visit>
void for_each_facet(int r, int c, Visit visit) {
  constexpr int kPoints = 144;
  constexpr int kStride = 89;
  const float cosine = max(square(node(c, kCosines)), 1e-5f);
  const Vec3f wo = {safe_sqrt(1 - square(cosine)), 0, cosine};
  const VisibleFacets facets(wo, square(roughness_of_axis(node(r, kRoughnesses))));
  for (int i = 0; i < kPoints; ++i) {
    const float from_tail = (static_cast<float>(i) + 0.5f) / kPoints;
    const float turns = (static_cast<float>(i * kStride % kPoints) + 0.5f) / (2 * kPoints);
    visit(facets, facets.sample({1 - square(from_tail), turns}), 2 * from_tail / kPoints);
  }
}

// The share of what the facet m reflects that gets away from the surface.
float escaping_reflection(const VisibleFacets& facets, Vec3f m) {
  const Vec3f wi = reflect(facets.wo(), m);
  return wi.z > 0 ? facets.unshadowed(wi) : 0;
}

// A curve for each roughness and eta.
using CurveGrid = std::array<Curve, size_t{kRoughnesses} * kEtas>;

// Between the four curves of a grid that start at `corner`.
float blend_curves(const Curve* corner, float along_roughness, float along_eta, int entry) {
  return mix(mix(corner[0][entry], corner[1][entry], along_eta),
             mix(corner[kEtas][entry], corner[kEtas + 1][entry], along_eta), along_roughness);
}

struct Tables {
  std::array<Curve, kRoughnesses> mirror{};
  CurveGrid dielectric{};

  Tables() {
    for (int r = 0; r < kRoughnesses; ++r) {
      for (int c = 0; c < kCosines; ++c) integrate(r, c);
    }
    for (Curve& curve : dielectric) curve[kCosines] = hemispherical_average(curve);
  }

  void integrate(int r, int c) {
    for_each_facet(r, c, [&](const VisibleFacets& facets, Vec3f m, float share) {
      const float weight = escaping_reflection(facets, m) * share;
      mirror[r][c] += weight;
      for (int e = 0; e < kEtas; ++e) {
        dielectric[r * kEtas + e][c] +=
            weight * fresnel_dielectric(dot(facets.wo(), m), kEtaNodes[e]);
      }
    });
  }
};

// Apart from the others, as few scenes have rough solid glass.
struct GlassTables {
  CurveGrid from_thinner{};
  CurveGrid from_denser{};

  GlassTables() {
    for (int r = 0; r < kRoughnesses; ++r) {
      for (int c = 0; c < kCosines; ++c) integrate(r, c);
    }
  }

  void integrate(int r, int c) {
    for_each_facet(r, c, [&](const VisibleFacets& facets, Vec3f m, float share) {
      const float reflection = escaping_reflection(facets, m);
      const auto escaping = [&](float eta) {
        const Vec3f wi = refract(facets.wo(), m, eta);
        return mix(wi.z < 0 ? facets.unshadowed(wi) : 0, reflection,
                   fresnel_dielectric(dot(facets.wo(), m), eta));
      };
      for (int e = 0; e < kEtas; ++e) {
        from_thinner[r * kEtas + e][c] += share * escaping(kEtaNodes[e]);
        from_denser[r * kEtas + e][c] += share * escaping(1 / kEtaNodes[e]);
      }
    });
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

float glass_albedo(float cosine, float roughness, float eta) {
  static const GlassTables kTables;
  const Interval c = locate(std::sqrt(cosine), kCosines);
  const Interval r = locate(axis_of_roughness(roughness), kRoughnesses);
  const Interval e = locate(axis_of_eta(max(eta, 1 / eta)), kEtas);
  const CurveGrid& grid = eta < 1 ? kTables.from_denser : kTables.from_thinner;
  const auto at = [&](int entry) {
    return blend_curves(&grid[r.first * kEtas + e.first], r.along, e.along, entry);
  };
  return min(mix(at(c.first), at(c.first + 1), c.along), 1.0f);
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
  return blend_curves(corner_, along_roughness_, along_eta_, entry);
}

}  // namespace ferry
