#pragma once

#include <cstdint>

namespace ferry {

// A material's `glass_priority` lies within this distance of zero.
inline constexpr float kMostGlassPriority = 1000;

// A `glass_priority` as rays carry it: rounded to a whole number, and counted from one.
using GlassPriority = uint16_t;
inline constexpr GlassPriority kNoGlassPriority = 0;

// A NaN counts as the lowest.
constexpr GlassPriority glass_priority_of(float stated) {
  if (!(stated > -kMostGlassPriority)) return 1;
  const float bounded = stated < kMostGlassPriority ? stated : kMostGlassPriority;
  return static_cast<GlassPriority>(bounded + kMostGlassPriority + 1.5f);
}
inline constexpr GlassPriority kUsualGlassPriority = glass_priority_of(0);

}  // namespace ferry
