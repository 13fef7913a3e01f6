#pragma once

#include "scene/scene_index.h"

namespace ferry {

// A scene's body is all of it but its shots and their images. Any complete shot gives the same
// pixels on all scenes whose bodies have the same id, and their regions have the same numbers.
BlobId body_id(const SceneIndex& scene);

}  // namespace ferry
