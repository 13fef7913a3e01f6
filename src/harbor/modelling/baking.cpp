#include "harbor/modelling/baking.h"

#include <algorithm>

namespace ferry::harbor {
namespace {

constexpr uint32_t kMinTextureSide = 16;
// The image, its blob and a level in the making fit, beside what the meshes left of the heap.
constexpr uint32_t kMaxPaintedSide = 1536;

// The largest side at which a texture's blob fits in `bytes`.
uint32_t side_within(double bytes) {
  uint32_t side = kMinTextureSide;
  for (uint32_t step = 1024; step > 0; step /= 2) {
    const uint32_t larger = side + step;
    if (larger <= kMaxPaintedSide && TextureShape{larger, larger}.blob_bytes() <= bytes)
      side = larger;
  }
  return side;
}

}  // namespace

void store_textures(std::vector<Swatch> swatches, double bytes, ScenePart& part, BlobSink& blobs) {
  std::ranges::stable_sort(swatches, std::greater(),
                           [](const Swatch& s) { return texture_weight(s.finish); });
  double weight_left = 0;
  for (const Swatch& swatch : swatches) weight_left += texture_weight(swatch.finish);
  for (const Swatch& swatch : swatches) {
    const double weight = texture_weight(swatch.finish);
    const uint32_t side = side_within(bytes * weight / weight_left);
    part.assets.push_back(bake_texture(swatch.key, paint_texture(swatch, side), blobs));
    bytes -= part.assets.back().bytes;
    weight_left -= weight;
  }
}

}  // namespace ferry::harbor
