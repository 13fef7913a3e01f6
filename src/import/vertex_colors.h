#pragma once

#include <span>

#include "bake/source.h"

// Baked vertices have no colour. But a mesh with no textures has its UVs to spare, so each of its
// triangles can point at one texel of a palette of all colours, 64 levels a channel.
namespace ferry {

ImageSource palette_image();

// Gives each triangle the mean colour of its corners, and corners of its own. `colors` has
// `channels` linear values for each position, of which the first three count.
void paint_from_palette(Mesh& mesh, std::span<const float> colors, size_t channels);

}  // namespace ferry
