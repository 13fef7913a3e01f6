#pragma once

#include <string>

#include "base/math/vector.h"
#include "base/texel_image.h"

namespace ferry {

// A picture that a spot light projects, filtered bilinearly.
class Gobo {
 public:
  // Throws BadInput with `name` if a texel is negative or not finite.
  Gobo(TexelImage image, const std::string& name);

  // The middle is (0, 0), +y is toward the top, and the shorter side runs from -1 to 1.
  Rgb color(Vec2f point) const;
  // Over the texels and their channels. It is zero only if the picture is all black.
  double mean() const { return mean_; }

  size_t resident_bytes() const;

 private:
  TexelImage image_;
  double mean_ = 0;
};

}  // namespace ferry
