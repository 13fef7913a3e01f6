#pragma once

#include "base/math/lanes.h"

// An axis of a table runs over [0, 1], with evenly spaced nodes that include both ends.
namespace ferry {

constexpr float node(int index, int nodes) {
  return static_cast<float>(index) / static_cast<float>(nodes - 1);
}

// Where a number lies between two nodes.
struct AxisInterval {
  Words first;
  Floats along;
};

inline AxisInterval locate(Floats x, uint32_t nodes) {
  const Floats position = saturate(x) * to_float(nodes - 1);
  const Words first = min(whole_part(position), nodes - 2);
  return {first, position - to_float(first)};
}

// Linearly along one axis. `value_at` takes each lane's node.
Floats interpolate_along(const AxisInterval& interval, auto value_at) {
  return mix(value_at(interval.first), value_at(interval.first + 1), interval.along);
}

}  // namespace ferry
