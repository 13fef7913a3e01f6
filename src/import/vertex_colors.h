#pragma once

#include <span>

#include "bake/source.h"
#include "import/texture.h"

// Baked vertices have no colour, but a mesh can put it in the sets of UVs that it has to spare.
namespace ferry {

struct ColorRamp {
  std::shared_ptr<const Pattern> pattern;
  TextureBinding binding;  // It has no target yet.
};

// For a mesh that has both to spare. Their product has the red and green of its first set, and the
// blue of its second set's u.
std::array<ColorRamp, 3> color_ramps();
// Fills both sets for those. `colors` is as below.
void paint_from_ramps(Mesh& mesh, std::span<const float> colors, size_t channels);

// For a mesh that has one. Each triangle points at one texel of all colours, 64 levels a channel.
ImageSource palette_image();

// Gives each triangle the mean colour of its corners, and corners of its own. `colors` has
// `channels` linear values for each position, of which the first three count. The place in the
// palette becomes the mesh's first or second set of UVs.
void paint_from_palette(Mesh& mesh, std::span<const float> colors, size_t channels,
                        size_t uv_set = 0);

}  // namespace ferry
