#pragma once

#include "scene/scene_index.h"

namespace ferry {

// Orders a scene's regions for dealing to workers, so that any stretch of the list has about its
// share of the work as well as of the bytes.
//
// Neighbours stay together, because a ray that crosses between them then needs no hop. But work
// does not follow size: the world's regions see every ray, and a small prototype may be hit as
// often as one a thousand times its size. So each stretch interleaves three runs of neighbours:
// from the world, the small prototypes and the large ones. See journal/instances.md.
std::vector<uint32_t> dealing_order(const SceneIndex& scene);

}  // namespace ferry
