#pragma once

#include <array>

#include "base/math/lanes.h"
#include "shading/shot/shot.h"

namespace ferry {

// Draws offsets from a pixel's centre with the filter as their density. Every filter is a product
// of two profiles, and each is drawn by inverting its integral, which keeps the strata of `u`.
class PixelFilterSampler {
 public:
  explicit PixelFilterSampler(const PixelFilter& filter);

  template <Real T>
  Vec2<T> offset(Vec2<T> u) const {
    return {along_axis(u.x), along_axis(u.y)};
  }

 private:
  static constexpr int kSteps = 64;

  // The step in which a share lies, and the integral at its ends.
  std::array<float, 3> step_of(float share) const;
  std::array<Floats, 3> step_of(Floats share) const;

  template <Real T>
  T along_axis(T u) const {
    const T share = abs(2 * u - 1);
    const auto [step, low, high] = step_of(share);
    return copysign((step + (share - low) / (high - low)) * (radius_ / kSteps), u - 0.5f);
  }

  float radius_;
  // The share of half the profile that lies within step / kSteps of the radius.
  std::array<float, kSteps + 1> integral_{};
};

}  // namespace ferry
