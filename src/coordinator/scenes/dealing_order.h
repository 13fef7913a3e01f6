#pragma once

#include "scene/scene_index.h"

namespace ferry {

// A scene's regions in the order in which they are dealt to workers, so that any run of it has
// about its share of the work as well as of the bytes.
//
// Neighbours stay together, because a ray that crosses between them then needs no hop. But the
// world's regions see every ray, and a small prototype may be hit as often as one that is a
// thousand times its size. So a run has three stretches of neighbours: one of the world, one of the
// small prototypes and one of the large. See journal/instances.md.
std::vector<uint32_t> dealing_order(const SceneIndex& scene);

}  // namespace ferry
