#include "shading/bsdf/coat_escape.h"

#include <span>
#include <vector>

#include "base/math/elementary.h"
#include "base/sampling/sampler.h"
#include "shading/bsdf/directional_albedo.h"
#include "shading/bsdf/fresnel.h"
#include "shading/bsdf/microfacet.h"
#include "shading/bsdf/table_axis.h"

namespace ferry {
namespace {

constexpr int kCosines = kLaneCount;
constexpr int kRoughnesses = 7;
constexpr int kEtas = 6;
constexpr int kPhotons = 128;
constexpr int kTries = 3;
constexpr float kLeastCosine = 0.02f;
constexpr float kMostAmplitude =
    (DielectricAlbedo::kMostEta - 1) / (DielectricAlbedo::kMostEta + 1);

// A photon meets at most so many facets at one boundary. It then stays on the side that it is on.
constexpr int kMostFacets = 8;

// Four numbers for each facet.
using BoundaryNumbers = std::array<std::array<float, 4>, kMostFacets>;
struct Numbers {
  BoundaryNumbers way_in;
  std::array<std::array<float, 4>, kTries> metal;
  std::array<BoundaryNumbers, kTries> way_out;
};

float alpha_of(float roughness) { return max(square(roughness), 1e-4f); }

// The surfaces are isotropic, so all that matters of a direction is its cosine.
VisibleFacets facets_at(Floats cosine, float roughness) {
  return {{safe_sqrt(1 - square(cosine)), 0, cosine}, alpha_of(roughness)};
}

// Light among the facets of the coat's boundary, which is a Smith surface (Heitz, Hanika, d'Eon and
// Dachsbacher 2016). Up is always the side that the light is on.
class Photon {
 public:
  Photon(Floats cosine, float roughness, float eta)
      : roughness_(roughness), rise_(-cosine), eta_(eta) {}

  Mask has_passed() const { return has_passed_; }
  Floats cosine() const { return clamp(abs(rise_), kLeastCosine, 1); }

  // Flies to the next facet, unless it gets clear of them all. Returns the share that it mirrors.
  Floats meet_facet(const std::array<float, 4>& u) {
    const Floats slant =
        sqrt(1 + square(alpha_of(roughness_)) * (1 / max(square(rise_), 1e-8f) - 1));
    const Floats lambda = select(rise_ > 0, max(slant - 1, 1e-6f), -slant - 1) / 2;
    height_ = height_ * elementary::exp(min(-elementary::log(1 - u[0]) / lambda, 30));
    is_among_facets_ = is_among_facets_ && (rise_ <= 0 || height_ < 1);
    const VisibleFacets facets = facets_at(-rise_, roughness_);
    const WideVec3 m = facets.sample({u[1], u[2]});
    mirrored_rise_ = reflect(facets.wo(), m).z;
    passed_rise_ = -refract(facets.wo(), m, eta_).z;
    return fresnel_dielectric(saturate(dot(facets.wo(), m)), eta_);
  }

  // Leaves the facet that it has met, and goes on at random until it is clear.
  Photon after(Mask passes, const BoundaryNumbers& numbers) const {
    Photon next = *this;
    next.leave_facet(passes);
    for (int i = 1; i < kMostFacets && any(next.is_among_facets_); ++i)
      next.leave_facet(next.meet_facet(numbers[i]) <= numbers[i][3]);
    return next;
  }

 private:
  void leave_facet(Mask passes) {
    passes = passes && is_among_facets_;
    rise_ = select(passes, passed_rise_, select(is_among_facets_, mirrored_rise_, rise_));
    height_ = select(passes, 1 - height_, min(height_, 1));
    eta_ = select(passes, 1 / eta_, eta_);
    has_passed_ = (has_passed_ || passes) && !(has_passed_ && passes);
  }

  float roughness_;
  Floats rise_;  // The cosine of its direction, which is negative while it falls.
  Floats eta_;
  Floats height_ = 1;  // The share of the surface that lies below it.
  Mask is_among_facets_ = true;
  Mask has_passed_ = false;
  Floats mirrored_rise_ = 0;
  Floats passed_rise_ = 0;
};

// What the boundary does to light. Both ways from the first facet are followed.
struct Crossing {
  // Of two directions it keeps one, in proportion to their shares.
  struct Light {
    void add(Floats more, Floats its_cosine, float u) {
      share = share + more;
      cosine = select(share * u < more, its_cosine, cosine);
    }

    Floats share = 0;
    Floats cosine = 1;
  };

  Crossing(Floats cosine, float roughness, float eta, const BoundaryNumbers& numbers) {
    Photon photon(cosine, roughness, eta);
    const Floats mirrored = photon.meet_facet(numbers[0]);
    for (const bool passes : {false, true}) {
      const Photon end = photon.after(passes, numbers);
      const Floats share = passes ? 1 - mirrored : mirrored;
      passed.add(select(end.has_passed(), share, 0), end.cosine(), numbers[0][3]);
      returned.add(select(end.has_passed(), 0, share), end.cosine(), numbers[0][3]);
    }
  }

  Light passed;
  Light returned;
};

// The lanes are the table's cosines.
CoatEscape walk(std::span<const Numbers> photons, float metal, float coat, float eta) {
  const Floats outside = max(gather([](int lane) { return node(lane, kCosines); }), kLeastCosine);
  std::array<Floats, kTries> escaped{};
  std::array<Floats, kTries> tried{};
  Floats grazing = 0;
  for (const Numbers& numbers : photons) {
    auto [weight, cosine] = Crossing(outside, coat, eta, numbers.way_in).passed;
    for (int i = 0; i < kTries; ++i) {
      const VisibleFacets facets = facets_at(cosine, metal);
      const WideVec3 m = facets.sample({numbers.metal[i][0], numbers.metal[i][1]});
      const WideVec3 up = reflect(facets.wo(), m);
      // The metal gives back the light that meets a second facet, as its lobe does.
      weight = weight * select(up.z > 0, facets.unshadowed(up), 0) / mirror_albedo(cosine, metal);
      const Crossing above(clamp(up.z, kLeastCosine, 1), coat, 1 / eta, numbers.way_out[i]);
      escaped[i] = escaped[i] + weight * above.passed.share;
      tried[i] = tried[i] + weight;
      const Floats slant = 1 - saturate(dot(facets.wo(), m));
      if (i > 0) grazing = grazing + weight * square(square(slant)) * slant;
      weight = weight * above.returned.share;
      cosine = above.returned.cosine;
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
    uint32_t group = 0;
    const auto draw = [&](auto& list) {
      for (std::array<float, 4>& four : list) four = Sampler(0, 0, 0, photon).draw(group++);
    };
    draw(photons[photon].way_in);
    draw(photons[photon].metal);
    for (BoundaryNumbers& numbers : photons[photon].way_out) draw(numbers);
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
