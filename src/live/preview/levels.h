#pragma once

#include "shading/shot/shot.h"

namespace ferry {

// The frames that show a shot from coarse to fine, as in a MIP map. The first is the whole window
// in a few thousand paths, so that it comes at once. The last has all the shot's samples, and is
// the shot itself unless its window has more pixels than a page can show. Only the last waits
// for a light cache.
std::vector<Shot> levels_of(const Shot& shot);

inline uint64_t paths_of(const Shot& shot) { return shot.window().area() * shot.samples; }

}  // namespace ferry
