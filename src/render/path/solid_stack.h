#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <cstring>

#include "shading/material/glass_priority.h"

namespace ferry {

// What a ray must know of a solid of glass for as long as it is inside. It is all zero for the air.
struct Solid {
  // The index of refraction is stored in these steps, so that 1 and 1.5 are exact.
  static constexpr float kStepsOfIndex = 4096;
  // The solid's surface states the ratio of two indices, so the solid has no index of its own.
  static constexpr uint16_t kNoIndex = 0;
  // This entry stands for all the solids that a full stack has forgotten.
  static constexpr uint16_t kForgotten = 1;
  static constexpr uint16_t kMostRepeats = 31;

  constexpr bool is_air() const { return kind == 0; }
  float ior() const { return index == kNoIndex ? 1 : static_cast<float>(index) / kStepsOfIndex; }
  bool is_like(const Solid& other) const {
    return kind == other.kind && index == other.index && priority == other.priority;
  }

  uint16_t kind = 0;  // SolidRules numbers these by what they absorb, and which lights they shade.
  uint16_t index = kNoIndex;
  GlassPriority priority : 11 = kNoGlassPriority;
  uint16_t repeats : 5 = 0;  // How many more solids like this one the ray has entered since.
};
static_assert(sizeof(Solid) == 6 && glass_priority_of(kMostGlassPriority) < 1 << 11);

// The solids that a ray is inside, in order of priority and then of entry. So the last of them is
// the one that fills the place. Air follows it. Only SolidRules changes a stack.
struct SolidStack {
  static constexpr size_t kCapacity = 17;

  bool empty() const { return solids[0].is_air(); }
  // Whether a ray that meets the surface of `solid` has the air on one side of that, and no other
  // solid on either. Most glass is met so. A surface's `solid` has no repeats.
  bool is_alone(const Solid& solid, bool from_outside) const {
    if (from_outside) return empty();
    return std::memcmp(&solids[0], &solid, sizeof(Solid)) == 0 && solids[1].is_air();
  }
  size_t size() const {
    size_t count = 0;
    while (count < kCapacity && !solids[count].is_air()) ++count;
    return count;
  }

  std::array<Solid, kCapacity> solids{};
};

}  // namespace ferry
