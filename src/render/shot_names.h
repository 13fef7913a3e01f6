#pragma once

#include "scene/scene_index.h"
#include "shading/lights/baked_glows.h"
#include "shading/shot/shot.h"

namespace ferry {

// Whether the shot has any names or layers for `check_names` to check.
bool has_names(const Shot& shot);

// Both throw BadInput if the shot names something that the scene surely lacks.
void check_names(const Shot& shot, const SceneNames& names);
// It also throws if the scene was baked without what one of the shot's layers needs.
void check_names(const Shot& shot, const SceneIndex& scene);
// Returns the shot's `materials`, with an item for each material in the place of a pattern.
std::vector<MaterialOverride> overrides_by_name(const Shot& shot, const NameList& materials);

// Finds the objects of the shot's `emitters`. It throws as `check_names` does.
BakedGlows baked_glows(const Shot& shot, const NameList& objects);

}  // namespace ferry
