#include "shading/bsdf/anisotropy.h"

#include "shading/bsdf/fresnel.h"
#include "shading/bsdf/table_axis.h"

namespace ferry {
namespace {

// OpenPBR's greater alpha reaches the square root of two.
constexpr float kMostAlpha = std::numbers::sqrt2_v<float>;

// Calls `visit(m, share)` over a lattice of visible normals, crowded toward the distribution's long
// tail. `stride` and `points` are successive Fibonacci numbers.
void for_each_facet(const VisibleFacets& facets, int points, int stride, auto visit) {
  const auto count = static_cast<float>(points);
  for (int i = 0; i < points; ++i) {
    const float from_tail = (static_cast<float>(i) + 0.5f) / count;
    const float turns = (static_cast<float>(i * stride % points) + 0.5f) / count;
    visit(facets.sample({1 - square(from_tail), turns}), 2 * from_tail / count);
  }
}

// The view is given as it is once the surface is stretched to alpha = 1, because the albedo changes
// slowly with that direction even where one alpha is a hundred times the other.
class MirrorTable {
 public:
  MirrorTable() {
    float* next = values_.data();
    for (int x = 0; x < kAlphas; ++x) {
      for (int y = 0; y < kAlphas; ++y) {
        for (int azimuth = 0; azimuth < kAzimuths; ++azimuth) {
          for (int c = 0; c < kCosines; c += kLaneCount, next += kLaneCount)
            _mm256_storeu_ps(next, integrate(facets_at(x, y, azimuth, c)).native());
        }
      }
    }
  }

  Floats operator()(const VisibleFacets& facets) const {
    const WideVec3 view = facets.stretched_view();
    const AxisInterval x = locate(axis_of_alpha(facets.alphas().x), kAlphas);
    const AxisInterval y = locate(axis_of_alpha(facets.alphas().y), kAlphas);
    const AxisInterval azimuth =
        locate(abs(view.y) / max(abs(view.x) + abs(view.y), 1e-20f), kAzimuths);
    const AxisInterval cosine = locate(view.z, kCosines);
    const auto over_views = [&](Words alphas) {
      return interpolate_along(azimuth, [&](Words a) {
        return interpolate_along(cosine, [&](Words c) {
          const Words index = (alphas * kAzimuths + a) * kCosines + c;
          return gather([&](int lane) { return values_[index[lane]]; });
        });
      });
    };
    return interpolate_along(x, [&](Words i) {
      return interpolate_along(y, [&](Words j) { return over_views(i * kAlphas + j); });
    });
  }

 private:
  static constexpr int kAlphas = 12;
  static constexpr int kAzimuths = 6;
  static constexpr int kCosines = 16;

  static Floats axis_of_alpha(Floats alpha) { return sqrt(alpha / kMostAlpha); }

  // The lanes are the cosines from `c` on.
  static VisibleFacets facets_at(int x, int y, int azimuth, int c) {
    const auto alpha_at = [](int index) {
      return max(square(node(index, kAlphas)) * kMostAlpha, VisibleFacets::kLeastAlpha);
    };
    const Floats cosine = max(gather([&](int lane) { return node(c + lane, kCosines); }), 1e-4f);
    const Vec3f heading =
        normalize(Vec3f{1 - node(azimuth, kAzimuths), node(azimuth, kAzimuths), 0});
    const Floats sine = safe_sqrt(1 - square(cosine));
    const WideVec3 wo{sine * (heading.x / alpha_at(x)), sine * (heading.y / alpha_at(y)), cosine};
    return {normalize(wo), std::sqrt(alpha_at(x) * alpha_at(y)),
            std::sqrt(alpha_at(x) / alpha_at(y))};
  }

  static Floats integrate(const VisibleFacets& facets) {
    Floats sum = 0;
    for_each_facet(facets, 233, 144, [&](const WideVec3& m, float share) {
      sum = sum + escaping_reflection(facets, m) * share;
    });
    return min(sum, 1);
  }

  std::array<float, size_t{kAlphas} * kAlphas * kAzimuths * kCosines> values_;
};

// An albedo times the mean of a function of the cosine, over the reflected light that gets away.
Floats mean_reflected(const VisibleFacets& facets, Floats albedo, auto fresnel) {
  Floats reflected = 0;
  Floats escaping = 0;
  for_each_facet(facets, 34, 21, [&](const WideVec3& m, float share) {
    const Floats weight = escaping_reflection(facets, m) * share;
    reflected = reflected + weight * fresnel(saturate(dot(facets.wo(), m)));
    escaping = escaping + weight;
  });
  return albedo * reflected / max(escaping, 1e-20f);
}

}  // namespace

VisibleFacets anisotropic_facets(const WideVec3& wo, Floats roughness, Floats anisotropy,
                                 Mask is_gltf) {
  const Floats alpha = square(roughness);
  const Floats ratio = 1 - abs(anisotropy);
  const Floats greater = select(is_gltf, mix(alpha, Floats(1), square(anisotropy)),
                                alpha * sqrt(2 / (1 + square(ratio))));
  const Floats lesser = max(select(is_gltf, alpha, greater * ratio), VisibleFacets::kLeastAlpha);
  const Mask differ = abs(anisotropy) > 0 && greater > lesser;
  const Floats aspect = sqrt(select(anisotropy > 0, greater / lesser, lesser / greater));
  return {wo, select(differ, max(sqrt(greater * lesser), lesser), alpha),
          select(differ, aspect, 1)};
}

Floats anisotropic_mirror_albedo(const VisibleFacets& facets) {
  static const MirrorTable kTable;
  return kTable(facets);
}

// The table's albedo, times the mean Fresnel term of the light that gets away.
Floats anisotropic_dielectric_albedo(const VisibleFacets& facets, Floats eta) {
  return mean_reflected(facets, anisotropic_mirror_albedo(facets),
                        [&](Floats cosine) { return fresnel_dielectric(cosine, eta); });
}

Floats mean_schlick_weight(const VisibleFacets& facets) {
  const Floats smooth = schlick_weight(facets.wo().z);
  if (!any(!facets.smooth())) return smooth;
  return select(facets.smooth(), smooth, mean_reflected(facets, 1, schlick_weight));
}

Floats anisotropic_glass_albedo(const VisibleFacets& facets, Floats eta, Floats specular_weight) {
  Floats sum = 0;
  for_each_facet(facets, 377, 233, [&](const WideVec3& m, float share) {
    sum = sum + escaping_glass(facets, m, eta, specular_weight) * share;
  });
  return clamp(sum, 0.01f, 1);
}

}  // namespace ferry
