#pragma once

#include <bit>

#include "base/math/math.h"
#include "render/film/film_part.h"

// The order in which a frame's samples are traced, on which the leader and all workers agree.
namespace ferry {

// Returns the end of the unit that starts at sample `first`. Units end at 1, 4, 8, 16, 32, and then
// every 32 samples. The steps are the same for every tile and every worker, so whoever traces a
// tile again passes through the same counts.
constexpr uint32_t unit_end(uint32_t first, uint32_t samples) {
  constexpr uint32_t kRound = kSamplesInARound;
  if (first >= kRound) return min((first / kRound + 1) * kRound, samples);
  return min(first == 0 ? 1 : max(4U, std::bit_ceil(first + 1)), samples);
}

inline constexpr uint32_t kLastPass = 16;
inline constexpr uint32_t kNoPass = kLastPass + 1;
// A ticket's age is its pass, times this, plus which sixteenth of its keeper's tiles it is in.
inline constexpr uint32_t kAgesInAPass = 16;

// Returns the pass of the unit that starts at `first`, or kNoPass if there is none. The farm takes
// every tile through one pass before the next. Pass 0 is the first sample, and each later pass
// about quadruples the count. So previews refine evenly, and yet tiles become final all through the
// last three quarters of the frame, and can be fetched while the rest is traced.
constexpr uint32_t pass_of(uint32_t first, uint32_t samples) {
  if (first >= samples) return kNoPass;
  if (first == 0) return 0;
  return kLastPass - static_cast<uint32_t>(std::bit_width((samples - 1) / first) - 1) / 2;
}

}  // namespace ferry
