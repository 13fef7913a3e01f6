#pragma once

#include "base/math/vector.h"

namespace ferry {

// A closed axis-aligned box. A new one is empty.
struct Box {
  Vec3f lower{kInfinity, kInfinity, kInfinity};
  Vec3f upper{-kInfinity, -kInfinity, -kInfinity};

  static constexpr Box everything() { return {Box{}.upper, Box{}.lower}; }

  constexpr void add(Vec3f point) { add(Box{point, point}); }
  constexpr void add(const Box& other) {
    lower = min(lower, other.lower);
    upper = max(upper, other.upper);
  }

  constexpr bool empty() const {
    return !(lower.x <= upper.x && lower.y <= upper.y && lower.z <= upper.z);
  }
  constexpr Vec3f extent() const { return upper - lower; }
  constexpr Vec3f center() const { return lower * 0.5f + upper * 0.5f; }
  constexpr float half_area() const {
    const Vec3f e = extent();
    return e.x * e.y + e.y * e.z + e.z * e.x;
  }

  friend constexpr bool operator==(const Box&, const Box&) = default;
};

constexpr Box intersection(const Box& a, const Box& b) {
  return {max(a.lower, b.lower), min(a.upper, b.upper)};
}

}  // namespace ferry
