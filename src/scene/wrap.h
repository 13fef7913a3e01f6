#pragma once

#include "shading/material/texture_binding.h"

namespace ferry {

template <Real T>
struct Wrapped {
  T value;  // In [0, 1], whatever came in.
  T slope;  // How it changes with the coordinate: 1, -1 or 0.
};

// It is clamped if it neither repeats nor mirrors.
template <Real T, typename Truth>
Wrapped<T> wrap_coordinate(T coordinate, Truth repeats, Truth mirrors) {
  const T from_even = coordinate - 2 * floor(coordinate / 2 + 0.5f);
  const T value =
      select(repeats, coordinate - floor(coordinate), select(mirrors, abs(from_even), coordinate));
  const T inside = clamp(value, T(0), T(1));
  return {inside, select(inside == value, select(mirrors, copysign(T(1), from_even), T(1)), T(0))};
}

}  // namespace ferry
