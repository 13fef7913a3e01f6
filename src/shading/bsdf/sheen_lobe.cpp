#include "shading/bsdf/sheen_lobe.h"

#include "shading/bsdf/microfacet.h"
#include "shading/bsdf/table_axis.h"

namespace ferry {
namespace {

// Below this the fibres show only within a degree or two of the surface.
constexpr float kLeastRoughness = 0.07f;

// The density of facet normals at this angle from the surface's.
float facet_density(float squared_sine, float roughness) {
  if (!(squared_sine > 0)) return 0;
  const float exponent = 1 / square(roughness);
  return (2 + exponent) * elementary::pow(min(squared_sine, 1.0f), exponent / 2) / (2 * kPi);
}

// Smith's height-correlated masking, over the two cosines. A direction's `hidden` is the projected
// area of the facets that face away from it.
Floats visibility(Floats cos_o, Floats hidden_o, Floats cos_i, Floats hidden_i) {
  return 1 / (cos_o * cos_i + hidden_o * cos_i + hidden_i * cos_o);
}

class SheenTables {
 public:
  SheenTables() {
    fill(hidden_, [](Floats cosine, float roughness) {
      return roughness *
             over_facets(cosine, roughness, [](auto, Floats facing) { return max(-facing, 0); });
    });
    fill(albedo_,
         [this](Floats cosine, float roughness) { return integrate_albedo(cosine, roughness); });
  }

  Floats hidden(Floats cosine, Floats roughness) const {
    return look_up(hidden_, cosine, roughness) / roughness;
  }
  // Of white fibres.
  Floats albedo(Floats cosine, Floats roughness) const {
    return min(look_up(albedo_, cosine, roughness), 1);
  }

 private:
  // Both axes are square roots.
  static constexpr int kCosines = 48;
  static constexpr int kRoughnesses = 16;
  using Table = std::array<std::array<float, kCosines>, kRoughnesses>;

  static void fill(Table& table, auto value_at) {
    for (int r = 0; r < kRoughnesses; ++r) {
      for (int c = 0; c < kCosines; c += kLaneCount) {
        const Floats cosine =
            max(square(gather([&](int lane) { return node(c + lane, kCosines); })), 1e-5f);
        const float roughness = mix(kLeastRoughness, 1.0f, square(node(r, kRoughnesses)));
        _mm256_storeu_ps(&table[r][c], value_at(cosine, roughness).native());
      }
    }
  }

  static Floats look_up(const Table& table, Floats cosine, Floats roughness) {
    const AxisInterval cosines = locate(safe_sqrt(cosine), kCosines);
    const AxisInterval roughnesses =
        locate(safe_sqrt((roughness - kLeastRoughness) / (1 - kLeastRoughness)), kRoughnesses);
    return interpolate_along(roughnesses, [&](Words r) {
      return interpolate_along(cosines, [&](Words c) {
        return gather([&](int lane) { return table[r[lane]][c[lane]]; });
      });
    });
  }

  // The integral of `term(height, facing)` times the density of facets, where those are a facet
  // normal's cosines to the surface's normal and to the viewer. Rings are crowded near the surface.
  static Floats over_facets(Floats cosine, float roughness, auto term) {
    constexpr int kRings = 48;
    constexpr int kSpokes = 24;
    const Floats sine = safe_sqrt(1 - square(cosine));
    Floats sum = 0;
    for (int ring = 0; ring < kRings; ++ring) {
      const float root = (static_cast<float>(ring) + 0.5f) / kRings;
      const float height = square(root);
      const float squared_radius = 1 - square(height);
      const float weight =
          facet_density(squared_radius, roughness) * (4 * kPi * root / (kRings * kSpokes));
      for (int spoke = 0; spoke < kSpokes; ++spoke) {
        const float x =
            elementary::sin_cos_turns((static_cast<float>(spoke) + 0.5f) / (2 * kSpokes)).cos;
        sum = sum + weight * term(height, sine * (x * std::sqrt(squared_radius)) + cosine * height);
      }
    }
    return sum;
  }

  Floats integrate_albedo(Floats cosine, float roughness) const {
    const Floats hidden_o = hidden(cosine, roughness);
    return over_facets(cosine, roughness, [&](float height, Floats facing) {
      const Floats cos_i = 2 * height * facing - cosine;
      return select(cos_i > 0,
                    facing * cos_i * visibility(cosine, hidden_o, cos_i, hidden(cos_i, roughness)),
                    0);
    });
  }

  Table hidden_;  // Times the roughness, which makes it nearly constant.
  Table albedo_;
};

const SheenTables& tables() {
  static const SheenTables kTables;
  return kTables;
}

}  // namespace

SheenLobe::SheenLobe(const WideVec3& wo, const WideRgb& color, Floats roughness)
    : wo_(wo),
      color_(color),
      roughness_(max(roughness, kLeastRoughness)),
      hidden_from_wo_(tables().hidden(wo.z, roughness_)),
      albedo_(max_component(color) * max(tables().albedo(wo.z, roughness_), 1e-4f)) {}

BsdfValues SheenLobe::evaluate(const WideVec3& wi) const {
  const WideVec3 m = Halfway(wo_, wi).m;
  const Floats squared_sine = square(m.x) + square(m.y);
  const Floats density =
      gather([&](int lane) { return facet_density(squared_sine[lane], roughness_[lane]); });
  const Floats seen = visibility(wo_.z, hidden_from_wo_, wi.z, tables().hidden(wi.z, roughness_));
  return select(wi.z > 0, {color_ * (density * (wi.z * seen) / 4), kInversePi / 2}, BsdfValues{});
}

}  // namespace ferry
