#pragma once

#include "base/texel_image.h"
#include "shading/lights/grid_distribution.h"
#include "shading/lights/light_sample.h"
#include "shading/lights/sphere_mapping.h"

namespace ferry {

// An image all round the scene, filtered bilinearly. It is sampled by brightness, through a grid
// of at most a megabyte however large the image is.
class EnvironmentMap {
 public:
  EnvironmentMap(const EnvironmentLight& light, TexelImage image);

  std::optional<LightSample> sample(const Receiver& receiver, Vec2f u) const;
  Emission emission(const Receiver& receiver, Vec3f direction) const;
  double irradiance_guess(const Receiver& receiver) const;

  size_t resident_bytes() const;

 private:
  Rgb texel(int x, int y) const;
  Rgb filtered(Vec2f point) const;
  double mean_brightness(uint32_t column, uint32_t columns, uint32_t row, uint32_t rows) const;

  TexelImage image_;
  Rgb scale_;
  SphereMapping mapping_;
  Matrix3f to_world_;  // Both with a determinant of 1 or -1.
  Matrix3f to_image_;
  GridDistribution distribution_;
  // The integrals over the sphere of brightness, and of brightness times direction.
  double total_ = 0;
  Vec3d moment_;
};

}  // namespace ferry
