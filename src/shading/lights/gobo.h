#pragma once

#include <string>

#include "base/math/vector.h"
#include "base/texel_image.h"
#include "shading/shot/light_settings.h"

namespace ferry {

// A picture that a spot light projects or a rectangle shows, filtered bilinearly.
class Gobo {
 public:
  // Throws BadInput with `name` if a texel is negative or not finite.
  Gobo(TexelImage image, const std::string& name);

  // The middle is (0, 0), +y is toward the top, and the shorter side runs from -1 to 1.
  Rgb color(Vec2f point) const;
  Vec2f size() const;  // In those units.
  // Over the texels and their channels. It is zero only if the picture is all black.
  double mean() const { return mean_; }
  // The same over the texels that show in one cell of an even grid. Rows are from the top.
  double cell_mean(uint32_t column, uint32_t row) const { return cell_means_[row][column]; }

  size_t resident_bytes() const;

 private:
  TexelImage image_;
  double mean_ = 0;
  std::array<std::array<double, kImageCells>, kImageCells> cell_means_{};
};

}  // namespace ferry
