#pragma once

#include <array>

// How much a GGX surface reflects in all, by the cosine of the direction that lights it. The tables
// are integrated at first use, to the same bits everywhere. Roughness is perceptual, in [0, 1].
namespace ferry {

// Of facets that are perfect mirrors. What it lacks of one is the light that met a second facet.
float mirror_albedo(float cosine, float roughness);

// Of a solid's boundary, with what it lets through. Eta is the far side's index over the near
// one's.
float glass_albedo(float cosine, float roughness, float eta);

// Of a dielectric, from its thinner side.
class DielectricAlbedo {
 public:
  static constexpr float kMostEta = 4;

  // For eta in [1, kMostEta].
  DielectricAlbedo(float roughness, float eta);

  float operator()(float cosine) const;
  // Under light that comes evenly from the whole hemisphere.
  float average() const { return blend(kCosines); }

  static constexpr int kCosines = 32;
  // A value for each cosine, and then the average.
  using Curve = std::array<float, kCosines + 1>;

 private:
  float blend(int entry) const;

  const Curve* corner_;  // The first of the four curves that surround this roughness and eta.
  float along_roughness_;
  float along_eta_;
  float eta_;
  bool smooth_;
};

}  // namespace ferry
