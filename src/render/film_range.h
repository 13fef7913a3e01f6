#pragma once

#include "shading/shot.h"

namespace ferry {

// Throws BadInput with `source` if a light is so bright that the film's sums could not hold one
// sample of it. This is for new shots, and is no part of reading one.
void check_film_range(const Shot& shot, const std::string& source);

// Just under what `to_sum` holds.
inline constexpr float kLargestContribution = 1e15f;

// For the light that no shot states: a baked emitter's, a texel's, or a lamp's from near by. It is
// called with a contribution over kLargestContribution, and what its source emits. Throws BadInput,
// unless the source is so dim that this is a mere firefly, which is not worth a frame.
void check_contribution(const Shot& shot, Rgb contribution, Rgb emitted);

}  // namespace ferry
