#pragma once

#include "render/film/indirect_clamp.h"

namespace ferry {

// Throws BadInput with `source` if a light is so bright that the film's sums could not hold one
// sample of it. This is for new shots, and is no part of reading one.
void check_film_range(const Shot& shot, const std::string& source);

// Just under what `to_sum` holds.
inline constexpr float kLargestContribution = 1e15f;

[[noreturn]] void refuse_contribution(Rgb light);

// What the film gets of light that has arrived. Throws UnfitRay if the film could not hold it. That
// catches the light that no shot states: a baked emitter's, a texel's, or a lamp's from near by.
[[gnu::always_inline]] inline Contribution admit(Contribution light, const IndirectClamp& clamp) {
  if (light.clamped_sample != 0) light.color = clamp.dimmed(light.color);
  if (max_component(light.color) > kLargestContribution) refuse_contribution(light.color);
  return light;
}

}  // namespace ferry
