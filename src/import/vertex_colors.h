#pragma once

#include <span>

#include "bake/source.h"

// Baked vertices have no colour. But a mesh that has a set of UVs to spare can use it: each of its
// triangles points at one texel of a palette of all colours, 64 levels a channel.
namespace ferry {

ImageSource palette_image();

// Gives each triangle the mean colour of its corners, and corners of its own. `colors` has
// `channels` linear values for each position, of which the first three count. The place in the
// palette becomes the mesh's first or second set of UVs.
void paint_from_palette(Mesh& mesh, std::span<const float> colors, size_t channels,
                        size_t uv_set = 0);

}  // namespace ferry
