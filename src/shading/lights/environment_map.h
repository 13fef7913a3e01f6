#pragma once

#include <memory>

#include "base/texel_image.h"
#include "shading/lights/grid_distribution.h"
#include "shading/lights/light_sample.h"
#include "shading/lights/sphere_mapping.h"

namespace ferry {

// An image all round the scene, filtered bilinearly. It is sampled by brightness, through a grid
// of at most a megabyte however large the image is. Several may share one image.
class EnvironmentMap {
 public:
  EnvironmentMap(const EnvironmentLight& light, std::shared_ptr<const TexelImage> image);

  LightSamples sample(const Receivers& receivers, WideVec2 u) const;
  Emissions emission(const Receivers& receivers, const WideVec3& direction) const;
  Doubles irradiance_guess(const Receivers& receivers) const;
  Rgb middle_radiance() const { return in_lane(filtered({0.5f, 0.5f}), 0); }
  // Of its light, what lies above twice the mean brightness. An even hemisphere has none.
  double uneven_share() const { return uneven_share_; }

  // The image is not counted.
  size_t resident_bytes() const;

 private:
  struct Footprint;

  Words texels_at(Floats x, Floats y) const;
  WideRgb colors_of(Words texels) const;
  WideRgb filtered(WideVec2 point) const;
  // Whether a texel times the scale, channel by channel, is sure to be within the gamut.
  bool has_plain_product() const;
  // Of each cell in one row of the grid.
  std::vector<double> mean_brightness(uint32_t row, uint32_t rows,
                                      std::span<const Footprint> across) const;

  std::shared_ptr<const TexelImage> image_;
  Rgb scale_;
  SphereMapping mapping_;
  Matrix3f to_world_;  // Both with a determinant of 1 or -1.
  Matrix3f to_image_;
  GridDistribution distribution_;
  // The integrals over the sphere of brightness, and of brightness times direction.
  double total_ = 0;
  Vec3d moment_;
  double uneven_share_ = 0;
};

}  // namespace ferry
