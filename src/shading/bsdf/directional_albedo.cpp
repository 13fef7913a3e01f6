#include "shading/bsdf/directional_albedo.h"

#include <cstring>

#include "shading/bsdf/fresnel.h"
#include "shading/bsdf/microfacet.h"
#include "shading/bsdf/table_axis.h"

namespace ferry {
namespace {

constexpr int kCosines = 32;
constexpr int kRoughnesses = 24;
constexpr int kEtas = 16;

// A value for each cosine, and then the average.
using Curve = std::array<float, kCosines + 1>;
using Cell = DielectricAlbedo::Cell;

// Each axis runs over [0, 1] as a square root, to be finest where albedo changes fastest: at
// grazing angles, at low roughness, and near eta = 1.
constexpr float kLeastRootRoughness = 0.2f;
static_assert(square(square(kLeastRootRoughness)) < VisibleFacets::kLeastAlpha);
constexpr float kMostAmplitude =
    (DielectricAlbedo::kMostEta - 1) / (DielectricAlbedo::kMostEta + 1);

Floats axis_of_roughness(Floats roughness) {
  return (sqrt(roughness) - kLeastRootRoughness) * (1 / (1 - kLeastRootRoughness));
}
float roughness_of_axis(float x) { return square(mix(kLeastRootRoughness, 1.0f, x)); }

Floats axis_of_eta(Floats eta) { return sqrt((eta - 1) / ((eta + 1) * kMostAmplitude)); }

constexpr auto kEtaNodes = [] {
  std::array<float, kEtas> etas{};
  for (int e = 0; e < kEtas; ++e) {
    const float amplitude = square(node(e, kEtas)) * kMostAmplitude;
    etas[e] = (1 + amplitude) / (1 - amplitude);
  }
  return etas;
}();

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
// distribution's long tail. The half of them on one side of the plane of incidence is enough. The
// lanes are the cosines from `c` on.
template <typename Visit>
void for_each_facet(int r, int c, Visit visit) {
  constexpr int kPoints = 144;
  constexpr int kStride = 89;
  const Floats cosine =
      max(square(gather([&](int lane) { return node(c + lane, kCosines); })), 1e-5f);
  const WideVec3 wo = {safe_sqrt(1 - square(cosine)), 0, cosine};
  const VisibleFacets facets(wo, square(roughness_of_axis(node(r, kRoughnesses))));
  for (int i = 0; i < kPoints; ++i) {
    const float from_tail = (static_cast<float>(i) + 0.5f) / kPoints;
    const float turns = (static_cast<float>(i * kStride % kPoints) + 0.5f) / (2 * kPoints);
    visit(facets, facets.sample({1 - square(from_tail), turns}), 2 * from_tail / kPoints);
  }
}

void add(Floats values, Curve& curve, int c) {
  _mm256_storeu_ps(&curve[c], _mm256_loadu_ps(&curve[c]) + values.native());
}

// A curve for each roughness and eta.
constexpr uint32_t kGridCurves = kRoughnesses * kEtas;

// Two entries, from `entry` on, between the four curves round each lane's cell.
std::array<Floats, 2> blend_curves(const Curve* grid, const Cell& cell, Words entry) {
  PerLane<Floats> of_lane;
  for (int lane = 0; lane < kLaneCount; ++lane) {
    const auto pair = [&](int curve) {
      double two = 0;
      std::memcpy(&two, &grid[cell.corner[lane] + curve][entry[lane]], sizeof(two));
      return two;
    };
    of_lane[lane] = Floats(__m256(__m256d{pair(0), pair(1), pair(kEtas), pair(kEtas + 1)}));
  }
  const PerLane<Floats> v = transposed(of_lane);
  const auto blend = [&](int i) {
    return mix(mix(v[i], v[i + 2], cell.along_eta), mix(v[i + 4], v[i + 6], cell.along_eta),
               cell.along_roughness);
  };
  return {blend(0), blend(1)};
}

Floats look_up(const Curve* grid, const Cell& cell, Floats cosine) {
  const AxisInterval c = locate(sqrt(cosine), kCosines);
  const std::array<Floats, 2> ends = blend_curves(grid, cell, c.first);
  return min(mix(ends[0], ends[1], c.along), 1);
}

struct Tables {
  std::array<Curve, kRoughnesses> mirror{};
  std::array<Curve, kGridCurves> dielectric{};

  Tables() {
    for (int r = 0; r < kRoughnesses; ++r) {
      for (int c = 0; c < kCosines; c += kLaneCount) integrate(r, c);
    }
    for (Curve& curve : dielectric) curve[kCosines] = hemispherical_average(curve);
  }

  void integrate(int r, int c) {
    for_each_facet(r, c, [&](const VisibleFacets& facets, const WideVec3& m, float share) {
      const Floats weight = escaping_reflection(facets, m) * share;
      add(weight, mirror[r], c);
      for (int e = 0; e < kEtas; ++e) {
        add(weight * fresnel_dielectric(dot(facets.wo(), m), kEtaNodes[e]),
            dielectric[r * kEtas + e], c);
      }
    });
  }
};

// Apart from the others, as few scenes have rough solid glass.
struct GlassTables {
  std::array<Curve, size_t{2} * kGridCurves>
      grids{};  // From the thinner side, then from the denser.

  GlassTables() {
    for (int r = 0; r < kRoughnesses; ++r) {
      for (int c = 0; c < kCosines; c += kLaneCount) integrate(r, c);
    }
  }

  void integrate(int r, int c) {
    for_each_facet(r, c, [&](const VisibleFacets& facets, const WideVec3& m, float share) {
      const auto escaping = [&](float eta) { return escaping_glass(facets, m, eta); };
      for (int e = 0; e < kEtas; ++e) {
        add(share * escaping(kEtaNodes[e]), grids[r * kEtas + e], c);
        add(share * escaping(1 / kEtaNodes[e]), grids[kGridCurves + r * kEtas + e], c);
      }
    });
  }
};

[[gnu::noinline]] const Tables& tables() {
  static const Tables kTables;
  return kTables;
}

}  // namespace

Floats mirror_albedo(Floats cosine, Floats roughness) {
  const AxisInterval c = locate(sqrt(cosine), kCosines);
  const AxisInterval r = locate(axis_of_roughness(roughness), kRoughnesses);
  const auto& curves = tables().mirror;
  const auto at = [&](Words curve) {
    return mix(gather([&](int lane) { return curves[curve[lane]][c.first[lane]]; }),
               gather([&](int lane) { return curves[curve[lane]][c.first[lane] + 1]; }), c.along);
  };
  return min(mix(at(r.first), at(r.first + 1), r.along), 1);
}

Floats glass_albedo(Floats cosine, Floats roughness, Floats eta) {
  static const GlassTables kTables;
  Cell cell(roughness, max(eta, 1 / eta));
  cell.corner = select(eta < 1, cell.corner + kGridCurves, cell.corner);
  return look_up(kTables.grids.data(), cell, cosine);
}

DielectricAlbedo::Cell::Cell(Floats roughness, Floats eta) {
  const AxisInterval r = locate(axis_of_roughness(roughness), kRoughnesses);
  const AxisInterval e = locate(axis_of_eta(eta), kEtas);
  corner = r.first * kEtas + e.first;
  along_roughness = r.along;
  along_eta = e.along;
}

DielectricAlbedo::DielectricAlbedo(Floats roughness, Floats eta)
    : cell_(roughness, eta), eta_(eta), smooth_(square(roughness) < VisibleFacets::kLeastAlpha) {}

[[gnu::flatten]] Floats DielectricAlbedo::operator()(Floats cosine) const {
  const Floats rough = look_up(tables().dielectric.data(), cell_, cosine);
  return any(smooth_) ? select(smooth_, fresnel_dielectric(cosine, eta_), rough) : rough;
}

[[gnu::flatten]] Floats DielectricAlbedo::average() const {
  return blend_curves(tables().dielectric.data(), cell_, kCosines - 1)[1];
}

}  // namespace ferry
