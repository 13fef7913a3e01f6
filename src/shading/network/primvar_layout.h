#pragma once

#include <cstdint>

// Primvars that do not fit in a vertex's two sets of uv lie in a table, which is a texture of
// floats, and the second set holds each vertex's place in that. So they are paged as any texture
// is, and no region grows. See journal/primvars.md.
//
// A place is two whole numbers. Its rows go in pairs, called bands. The four places at the corners
// of a unit square of a band can hold two triangles, which meet along the diagonal from its least
// corner to its greatest. A strand runs along one row. In the texture, each band has two rows for
// its first channel, then two for its second, and so on.
namespace ferry {

inline constexpr uint32_t kMostPrimvarChannels = 16;
// So many primvars can be layers of an image. A material's program stores each as an output.
inline constexpr uint32_t kMostPrimvarLayers = 4;

// A table of instances has their numbers (geometry/instance_number.h) in rows of this length.
inline constexpr uint32_t kInstancesInRow = 512;

inline uint32_t texture_row_of(uint32_t row, uint32_t channel, uint32_t channels) {
  return 2 * (row / 2 * channels + channel) + row % 2;
}

}  // namespace ferry
