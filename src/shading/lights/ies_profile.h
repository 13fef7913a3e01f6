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
//
// The light tree knows an emitter only as one cone of even brightness, but a typical luminaire has
// a narrow beam within a wide, faint spill. So a profile is cut by value into layers that add up to
// it. Each lies within a cone of its own, and is a separate emitter. See journal/light-shaping.md.
class IesProfile {
 public:
  static constexpr size_t kMostLayers = 3;

  struct Layer {
    float share_of(float candelas) const { return clamp(candelas, bottom, top) - bottom; }

    float bottom = 0;
    float top = 0;
    double angle = 0;  // From the axis, in radians. It is dark beyond that.
    double mean = 0;   // Within that angle.
  };

  // Throws BadInput with `name` if the image is not a profile.
  IesProfile(const TexelImage& image, const std::string& name);

  // The direction has unit length. +z is the axis, +x the plane at 0 degrees and +y that at 90.
  float candelas(Vec3f direction) const;
  float peak() const { return peak_; }
  // From the bottom up. A profile that is all dark has none.
  std::span<const Layer> layers() const { return layers_; }

  size_t resident_bytes() const;

 private:
  std::span<const float> row(uint32_t index) const {
    return std::span(values_).subspan(size_t{index} * columns_, columns_);
  }
  double angle_of_row(double index) const;
  double angle_above(float level) const;
  double mean_of(const Layer& layer) const;

  uint32_t columns_;
  uint32_t rows_;
  std::vector<float> values_;
  float peak_ = 0;
  std::vector<Layer> layers_;
};

}  // namespace ferry
