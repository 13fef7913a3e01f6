#pragma once

#include "import/importer.h"
#include "scene/scene_index.h"

namespace ferry {

inline constexpr const char* kNoCameraWarning =
    "there is no camera, so a default one looks at the whole scene";
inline constexpr const char* kNoLightWarning =
    "there is no light to see by, so a default sky and lamps light the scene";

// Gives a shot that has no camera one that sees the whole scene, and a scene with no light to
// see by a sky and two soft lamps, each with a warning. Up is the shot's axis. A camera that
// was imported keeps its direction, and gets a `look_at` within the scene.
Shot complete_shot(ImportedShot imported, const SceneDescription& scene, const std::string& file,
                   Warnings& warnings);

// Whether it does without the default lights.
bool is_lit(const ImportedShot& imported, const ScenePart& scene);

}  // namespace ferry
