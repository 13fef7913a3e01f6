#pragma once

#include <span>
#include <string>
#include <vector>

#include "base/math/vector.h"
#include "base/texel_image.h"

namespace ferry {

// How a luminaire's intensity varies with direction. It is made from an image of candelas, whose
// rows run evenly from the luminaire's axis to the opposite pole, and whose columns once round that
// axis.
class IesProfile {
 public:
  // Throws BadInput with `name` if the image is not a profile.
  IesProfile(const TexelImage& image, const std::string& name);

  // The direction has unit length. +z is the axis, +x the plane at 0 degrees and +y that at 90.
  float candelas(Vec3f direction) const;
  float peak() const { return peak_; }
  // From the axis, in radians. It is dark beyond that.
  double reach() const { return reach_; }
  // Within that angle.
  double mean() const { return mean_; }

  size_t resident_bytes() const;

 private:
  std::span<const float> row(uint32_t index) const {
    return std::span(values_).subspan(size_t{index} * columns_, columns_);
  }
  double angle_of_row(double index) const;

  uint32_t columns_;
  uint32_t rows_;
  std::vector<float> values_;
  float peak_ = 0;
  double reach_ = 0;
  double mean_ = 0;
};

}  // namespace ferry
