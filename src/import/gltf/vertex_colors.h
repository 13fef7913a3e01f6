#pragma once

#include "bake/source.h"

// Vertex colours lie in a mesh's two sets of uv if its textures need neither, or else in a table.
namespace ferry::gltf {

// Gives the material a network that multiplies some of its colours by them.
void tint_by_vertices(Material& material, std::span<const std::string_view> parameters,
                      bool has_textures);

// For a mesh that has such a material. `colors` has `channels` linear values for each position, of
// which the first three count.
void paint_vertices(Mesh& mesh, std::span<const float> colors, size_t channels);

}  // namespace ferry::gltf
