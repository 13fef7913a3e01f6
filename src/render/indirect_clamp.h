#pragma once

#include <bit>

#include "base/math/rgb.h"

namespace ferry {

// Enforces a shot's `clamp`: all the indirect light of one path together adds no more than that to
// any channel of its pixel. The path carries what it has spent so far from bounce to bounce.
//
// A shadow ray never reports back to its path, so its light is charged whether or not it arrives.
// That darkens only those paths that have already come near the limit.
class IndirectClamp {
 public:
  // The top half of a float. Zero for a path that has spent nothing, or whose shot has no clamp.
  using Spent = uint16_t;

  explicit IndirectClamp(Spent spent) : spent_(std::bit_cast<float>(uint32_t{spent} << 16)) {}

  // The light, dimmed to what is left of `limit` with its hue kept. `scatterings` counts the
  // surfaces between the emitter and the camera, and light is indirect from two on.
  Rgb admit(Rgb light, uint32_t scatterings, double limit) {
    if (limit == 0 || scatterings < 2) return light;
    const float left = max(0.0f, static_cast<float>(limit) - spent_);
    const float brightest = max_component(light);
    if (brightest <= left) {
      spent_ += brightest;
      return light;
    }
    spent_ += left;
    return light * (left / brightest);
  }

  // Rounded up, so that the limit holds.
  Spent spent() const {
    return static_cast<Spent>((std::bit_cast<uint32_t>(spent_) + 0xffff) >> 16);
  }

 private:
  float spent_;
};

}  // namespace ferry
