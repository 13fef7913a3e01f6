#pragma once

#include "shading/texture_binding.h"

namespace ferry {

struct Wrapped {
  float value;  // In [0, 1], whatever came in.
  float slope;  // How it changes with the coordinate: 1, -1 or 0.
};

inline Wrapped wrap_coordinate(float coordinate, Wrap wrap) {
  float value = coordinate;
  float slope = 1;
  if (wrap == Wrap::kRepeat) {
    value -= std::floor(value);
  } else if (wrap == Wrap::kMirror) {
    value -= 2 * std::floor(value / 2 + 0.5f);
    slope = std::copysign(1.0f, value);
    value = std::abs(value);
  }
  const float inside = clamp(value, 0.0f, 1.0f);
  return {inside, inside == value ? slope : 0};
}

}  // namespace ferry
