#include "shading/coat_escape.h"

#include <span>
#include <vector>

#include "base/math/elementary.h"
#include "base/sampling/sampler.h"
#include "shading/directional_albedo.h"
#include "shading/fresnel.h"
#include "shading/microfacet.h"
#include "shading/table_axis.h"

namespace ferry {
namespace {

constexpr int kCosines = kLaneCount;
constexpr int kRoughnesses = 7;
constexpr int kEtas = 6;
constexpr int kPhotons = 64;
constexpr int kTries = 3;
constexpr float kLeastCosine = 0.02f;
constexpr float kMostAmplitude =
    (DielectricAlbedo::kMostEta - 1) / (DielectricAlbedo::kMostEta + 1);

// One photon's numbers: four for its way in, and four for each try.
using Numbers = std::array<std::array<float, 4>, 1 + kTries>;

// Both surfaces are isotropic, so all that matters of a direction is its cosine.
VisibleFacets facets_at(Floats cosine, float roughness) {
  cosine = clamp(cosine, kLeastCosine, 1);
  return {{safe_sqrt(1 - square(cosine)), 0, cosine}, max(square(roughness), 1e-4f)};
}

// What one facet does to a photon. The shares leave out the light that meets a second facet.
struct Meeting {
  Meeting(const VisibleFacets& facets, WideVec2 u) : m(facets.sample(u)) {
    const WideVec3 wi = reflect(facets.wo(), m);
    mirrored_cosine = wi.z;
    mirrored = select(wi.z > 0, facets.unshadowed(wi), 0);
  }

  Meeting(const VisibleFacets& facets, WideVec2 u, float eta) : Meeting(facets, u) {
    const Floats fresnel = fresnel_dielectric(saturate(dot(facets.wo(), m)), eta);
    const WideVec3 wi = refract(facets.wo(), m, eta);
    mirrored = mirrored * fresnel;
    passed_cosine = -wi.z;
    passed = select(wi.z < 0 && fresnel < 1, (1 - fresnel) * facets.unshadowed(wi), 0);
  }

  WideVec3 m;
  Floats mirrored;
  Floats mirrored_cosine;
  Floats passed;
  Floats passed_cosine;
};

// The lanes are the table's cosines.
CoatEscape walk(std::span<const Numbers> photons, float metal, float coat, float eta) {
  const VisibleFacets top = facets_at(gather([](int lane) { return node(lane, kCosines); }), coat);
  std::array<Floats, kTries> escaped{};
  std::array<Floats, kTries> tried{};
  Floats grazing = 0;
  for (const Numbers& numbers : photons) {
    const Meeting entry(top, {numbers[0][0], numbers[0][1]}, eta);
    Floats weight = entry.passed;
    Floats cosine = entry.passed_cosine;
    for (int i = 0; i < kTries; ++i) {
      const auto [u0, u1, u2, u3] = numbers[1 + i];
      const VisibleFacets facets = facets_at(cosine, metal);
      const Meeting below(facets, {u0, u1});
      const Meeting above(facets_at(below.mirrored_cosine, coat), {u2, u3}, 1 / eta);
      // Each surface gives that light back, as the lobes do.
      weight = weight * below.mirrored /
               (mirror_albedo(clamp(cosine, kLeastCosine, 1), metal) *
                glass_albedo(clamp(below.mirrored_cosine, kLeastCosine, 1), coat, 1 / eta));
      escaped[i] = escaped[i] + weight * above.passed;
      tried[i] = tried[i] + weight * (above.passed + above.mirrored);
      const Floats slant = 1 - saturate(dot(facets.wo(), below.m));
      if (i > 0)
        grazing =
            grazing + weight * (above.passed + above.mirrored) * square(square(slant)) * slant;
      weight = weight * above.mirrored;
      cosine = above.mirrored_cosine;
    }
  }
  const auto share = [](Floats part, Floats whole) { return select(whole > 0, part / whole, 1); };
  const Floats later = tried[1] + tried[2];
  const Floats slant = gather([&](int lane) {
    return to_float(elementary::pow(max(double{share(grazing, later)[lane]}, 1e-10), 0.2));
  });
  return {share(escaped[0], tried[0]), share(escaped[1] + escaped[2], later),
          select(later > 0, 1 - slant, 1)};
}

std::vector<CoatEscape> integrate() {
  std::array<Numbers, kPhotons> photons;
  for (uint32_t photon = 0; photon < kPhotons; ++photon) {
    for (uint32_t group = 0; group <= kTries; ++group)
      photons[photon][group] = Sampler(0, 0, 0, photon).draw(group);
  }
  std::vector<CoatEscape> table;
  for (int e = 0; e < kEtas; ++e) {
    const float amplitude = max(square(node(e, kEtas)) * kMostAmplitude, 1e-4f);
    for (int coat = 0; coat < kRoughnesses; ++coat) {
      for (int metal = 0; metal < kRoughnesses; ++metal) {
        table.push_back(walk(photons, node(metal, kRoughnesses), node(coat, kRoughnesses),
                             (1 + amplitude) / (1 - amplitude)));
      }
    }
  }
  return table;
}

}  // namespace

CoatEscape coat_escape(Floats cosine, Floats metal_roughness, Floats coat_roughness, Floats eta) {
  static const std::vector<CoatEscape> kTable = integrate();
  const AxisInterval etas = locate(sqrt((eta - 1) / ((eta + 1) * kMostAmplitude)), kEtas);
  const AxisInterval coats = locate(coat_roughness, kRoughnesses);
  const AxisInterval metals = locate(metal_roughness, kRoughnesses);
  const AxisInterval cosines = locate(cosine, kCosines);
  const auto look_up = [&](Floats CoatEscape::*chance) {
    return interpolate_along(etas, [&](Words e) {
      return interpolate_along(coats, [&](Words coat) {
        return interpolate_along(metals, [&](Words metal) {
          const Words index = (e * kRoughnesses + coat) * kRoughnesses + metal;
          return interpolate_along(cosines, [&](Words c) {
            return gather([&](int lane) { return (kTable[index[lane]].*chance)[c[lane]]; });
          });
        });
      });
    });
  };
  return {look_up(&CoatEscape::at_first), look_up(&CoatEscape::later),
          look_up(&CoatEscape::later_cosine)};
}

}  // namespace ferry
