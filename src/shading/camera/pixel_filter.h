#pragma once

#include <array>

#include "shading/shot/shot.h"

namespace ferry {

// Draws offsets from a pixel's centre with the filter as their density. Every filter is a product
// of two profiles, and each is drawn by inverting its integral, which keeps the strata of `u`.
class PixelFilterSampler {
 public:
  explicit PixelFilterSampler(const PixelFilter& filter);

  Vec2f offset(Vec2f u) const { return {along_axis(u.x), along_axis(u.y)}; }

 private:
  static constexpr int kSteps = 64;

  float along_axis(float u) const;

  float radius_;
  // The share of half the profile that lies within step / kSteps of the radius.
  std::array<float, kSteps + 1> integral_{};
};

}  // namespace ferry
