// The coat's closed form against photons that really walk through a slab over a Lambertian base,
// or over a smooth metal.

#include <array>
#include <numbers>

#include "shading/bsdf/bsdf_cases.h"

namespace ferry::testing {
namespace {

using std::numbers::pi;

constexpr int kPhotons = 200'000;

// Reflected light by its cosine: in thirds of a Lambertian surface's, from grazing to steep.
using Bands = std::array<double, 3>;

void add(Bands& bands, double cosine, double amount) {
  bands[std::min(static_cast<int>(3 * cosine * cosine), 2)] += amount;
}

class Slab {
 public:
  Slab(double albedo, double alpha, double eta, double depth)
      : albedo_(albedo), alpha_(alpha), eta_(eta), depth_(depth) {}

  Bands reflect(Vec3d toward_light) {
    Bands bands{};
    for (int i = 0; i < kPhotons; ++i) {
      Vec3d ray = meet_boundary(-toward_light, eta_);
      while (ray.z < 0 && survives(ray) && uniform_() < albedo_) {
        ray = lambertian();
        if (!survives(ray)) ray = {};
        if (ray.z > 0) ray = -meet_boundary(-ray, 1 / eta_);
      }
      if (ray.z > 0) add(bands, ray.z, 1.0 / kPhotons);
    }
    return bands;
  }

 private:
  bool survives(Vec3d ray) { return uniform_() < std::exp(-depth_ / std::abs(ray.z)); }

  Vec3d around_normal(double theta) {
    const double phi = 2 * pi * uniform_();
    return {std::sin(theta) * std::cos(phi), std::sin(theta) * std::sin(phi), std::cos(theta)};
  }
  Vec3d lambertian() { return around_normal(std::asin(std::sqrt(uniform_()))); }

  // A GGX facet, kept in proportion to the area that it shows to the ray. The bound leaves out only
  // facets steeper than 84 degrees.
  Vec3d facet(Vec3d ray) {
    while (true) {
      const double u = uniform_();
      const Vec3d m = around_normal(std::atan(alpha_ * std::sqrt(u / (1 - u))));
      if (uniform_() * (alpha_ > 0 ? 10 : 0) <= -dot(ray, m) / m.z) return m;
    }
  }

  // For a ray that travels downward. One that a facet sends back into the boundary is lost.
  Vec3d meet_boundary(Vec3d ray, double eta) {
    const Vec3d m = facet(ray);
    const double cos_in = -dot(ray, m);
    const double sin_out = std::sqrt(std::max(0.0, 1 - cos_in * cos_in)) / eta;
    const double cos_out = std::sqrt(std::max(0.0, 1 - sin_out * sin_out));
    const double s = (cos_in - eta * cos_out) / (cos_in + eta * cos_out);
    const double p = (eta * cos_in - cos_out) / (eta * cos_in + cos_out);
    const bool mirrored = uniform_() < (s * s + p * p) / 2;
    const Vec3d out = mirrored ? ray + m * (2 * cos_in) : (ray + m * cos_in) / eta - m * cos_out;
    const double unshadowed = (1 + lambda(ray)) / (1 + lambda(ray) + lambda(out));
    return mirrored == (out.z > 0) && uniform_() < unshadowed ? out : Vec3d{};
  }

  double lambda(Vec3d v) const {
    return (std::sqrt(1 + alpha_ * alpha_ * (1 / (v.z * v.z) - 1)) - 1) / 2;
  }

  double albedo_;
  double alpha_;
  double eta_;
  double depth_;
  Uniform uniform_;
};

// A clear slab whose boundary loses nothing. A photon goes from facet to facet of a Smith surface
// until it leaves on either side (Heitz, Hanika, d'Eon and Dachsbacher 2016).
class LosslessSlab {
 public:
  LosslessSlab(double alpha, double eta) : alpha_(alpha), eta_(eta) {}

  // The share of the light that comes back from a Lambertian base, or from a smooth metal.
  double reflect_from(double albedo, bool is_metal, Vec3d toward_light) {
    int returned = 0;
    for (int i = 0; i < kPhotons; ++i) {
      Vec3d ray = cross(-toward_light, eta_);
      while (ray.z < 0 &&
             uniform_() < albedo + (is_metal ? (1 - albedo) * std::pow(1 + ray.z, 5) : 0)) {
        const Vec3d up = is_metal ? Vec3d{ray.x, ray.y, -ray.z} : at_height(std::sqrt(uniform_()));
        ray = -cross(-up, 1 / eta_);
      }
      returned += ray.z > 0 ? 1 : 0;
    }
    return static_cast<double>(returned) / kPhotons;
  }

 private:
  Vec3d at_height(double z) {
    const double phi = 2 * pi * uniform_();
    const double across = std::sqrt(std::max(0.0, 1 - z * z));
    return {across * std::cos(phi), across * std::sin(phi), z};
  }

  // One that a ray sees, even if it is rising.
  Vec3d facet(Vec3d ray) {
    const Vec3d back = normalize(Vec3d{-ray.x * alpha_, -ray.y * alpha_, -ray.z});
    const Vec3d half = back + at_height(1 - uniform_() * (1 + back.z));
    return normalize(Vec3d{half.x * alpha_, half.y * alpha_, half.z});
  }

  // For a ray that comes from above. `height` is the share of the surface that lies below it. The
  // world is turned over whenever the ray goes through, so that it is always on the upper side.
  Vec3d cross(Vec3d ray, double eta) {
    double side = 1;
    for (double height = 1;;) {
      const double slant = std::sqrt(1 + alpha_ * alpha_ * (1 / (ray.z * ray.z) - 1));
      const double lambda = (std::copysign(slant, ray.z) - 1) / 2;
      height *= std::pow(1.0 - uniform_(), -1 / lambda);
      if (ray.z > 0 && !(height < 1)) return ray * side;
      const Vec3d m = facet(ray);
      const double cos_in = -dot(ray, m);
      const double cos_out = std::sqrt(std::max(0.0, 1 - (1 - cos_in * cos_in) / (eta * eta)));
      const double s = (cos_in - eta * cos_out) / (cos_in + eta * cos_out);
      const double p = (eta * cos_in - cos_out) / (eta * cos_in + cos_out);
      if (uniform_() < (s * s + p * p) / 2) {
        ray = normalize(ray + m * (2 * cos_in));
      } else {
        ray = normalize(m * cos_out - (ray + m * cos_in) / eta);
        height = 1 - height;
        eta = 1 / eta;
        side = -side;
      }
    }
  }

  double alpha_;
  double eta_;
  Uniform uniform_;
};

Bands reflect_by_bsdf(const LoneBsdf& bsdf) {
  Bands bands{};
  Uniform uniform;
  for (int i = 0; i < kPhotons; ++i) {
    const Vec2f u = uniform.pair();
    const auto sample = bsdf.sample(u, uniform());
    if (sample) add(bands, sample->wi.z, sample->weight.g / kPhotons);
  }
  return bands;
}

void expect_like_walk(float alpha, float eta, float depth, double tolerance) {
  for (const float albedo : {0.2f, 0.6f, 0.9f}) {
    for (const float cosine : {0.95f, 0.3f}) {
      const SurfaceParameters surface = {.base_color = Rgb::gray(albedo),
                                         .coat_weight = 1,
                                         .coat_roughness = std::sqrt(alpha),
                                         .coat_ior = eta,
                                         .coat_absorption = depth};
      const Vec3f wo = direction_at(cosine);
      const Bands walked = Slab(albedo, alpha, eta, depth).reflect(to_double(wo));
      const Bands closed = reflect_by_bsdf(LoneBsdf(surface, wo, true));
      for (size_t band = 0; band < walked.size(); ++band) {
        const double noise = 4 * std::sqrt(walked[band] / kPhotons);
        EXPECT_NEAR(closed[band], walked[band], tolerance * walked[band] + noise)
            << "albedo " << albedo << ", cosine " << cosine << ", band " << band;
      }
    }
  }
}

TEST(CoatWalk, ASmoothClearCoatIsExact) {
  expect_like_walk(0, 1.5f, 0, 0.005);
  expect_like_walk(0, 2.2f, 0, 0.005);
}

TEST(CoatWalk, AnAbsorbingCoatIsClose) {
  expect_like_walk(0, 1.5f, 0.01f, 0.01);
  expect_like_walk(0, 1.5f, 0.2f, 0.08);
}

// The walk loses the light that meets a second facet, and the closed form keeps it. That is most of
// the difference, which grows with roughness and with the base's albedo.
TEST(CoatWalk, AGlossyCoatIsClose) {
  expect_like_walk(0.03f, 1.5f, 0.01f, 0.015);
  expect_like_walk(0.1f, 1.5f, 0.01f, 0.09);
}

TEST(CoatWalk, ARoughCoatDarkensASmoothMetal) {
  for (const float roughness : {0.35f, 0.62f, 1.0f}) {
    for (const float color : {0.5f, 0.8f}) {
      for (const float cosine : {0.95f, 0.6f}) {
        const SurfaceParameters surface = {.base_color = Rgb::gray(color),
                                           .metalness = 1,
                                           .roughness = 0,
                                           .coat_weight = 1,
                                           .coat_roughness = roughness};
        const Vec3f wo = direction_at(cosine);
        const double walked =
            LosslessSlab(square(roughness), 1.5).reflect_from(color, true, to_double(wo));
        const Bands closed = reflect_by_bsdf(LoneBsdf(surface, wo, true));
        EXPECT_NEAR((closed[0] + closed[1] + closed[2]) / walked, 1, 0.07)
            << "roughness " << roughness << ", color " << color << ", cosine " << cosine;
      }
    }
  }
}

TEST(CoatWalk, ACoatOverMetalIsCloseForALowViewerAndAHighIndex) {
  for (const float eta : {1.5f, 2.0f}) {
    for (const float roughness : {0.0f, 0.2f, 0.39f}) {
      for (const float cosine : {0.95f, 0.3f, 0.1f}) {
        const SurfaceParameters surface = {.base_color = Rgb::gray(0.5f),
                                           .metalness = 1,
                                           .roughness = 0,
                                           .coat_weight = 1,
                                           .coat_roughness = roughness,
                                           .coat_ior = eta};
        const Vec3f wo = direction_at(cosine);
        const double walked =
            LosslessSlab(square(roughness), eta).reflect_from(0.5, true, to_double(wo));
        const Bands closed = reflect_by_bsdf(LoneBsdf(surface, wo, true));
        EXPECT_NEAR((closed[0] + closed[1] + closed[2]) / walked, 1, roughness == 0 ? 0.02 : 0.1)
            << "eta " << eta << ", roughness " << roughness << ", cosine " << cosine;
      }
    }
  }
}

TEST(CoatWalk, TheRoughestCoatOverADarkBaseIsClose) {
  for (const bool is_metal : {false, true}) {
    for (const float cosine : {0.95f, 0.6f, 0.3f, 0.1f}) {
      const SurfaceParameters surface = {.base_color = Rgb::gray(0.1f),
                                         .metalness = is_metal ? 1.0f : 0.0f,
                                         .roughness = 0,
                                         .coat_weight = 1,
                                         .coat_roughness = 1};
      const Vec3f wo = direction_at(cosine);
      const double walked = LosslessSlab(1, 1.5).reflect_from(0.1, is_metal, to_double(wo));
      const Bands closed = reflect_by_bsdf(LoneBsdf(surface, wo, true));
      EXPECT_NEAR((closed[0] + closed[1] + closed[2]) / walked, 1, 0.2)
          << "metal " << is_metal << ", cosine " << cosine;
    }
  }
}

}  // namespace
}  // namespace ferry::testing
