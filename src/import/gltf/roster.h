#pragma once

#include "import/gltf/node_tree.h"

namespace ferry::gltf {

// Those that are animated in `nodes`, as they stand with no animation.
void add_meshes(const Document& document, const NodeTree& nodes, Roster& roster);

// Gives the roster its `glow_frames`. Returns whether some frame shows an animated surface that, as
// a whole, is brighter than white.
bool survey_glows(const Document& document, const NodeTree& nodes, Roster& roster);

}  // namespace ferry::gltf
