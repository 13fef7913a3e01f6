#include "simulator/load/model_textures.h"

#include "protocol/terms.h"

namespace ferry::simulator {
namespace {

constexpr uint32_t kPagesAcross = kModelTextureSide / kPageSide;
constexpr uint32_t kPagesARow = 4;

// One in each page of the finest level.
std::vector<TexelQuad> locate_pages() {
  const TextureShape shape{kModelTextureSide, kModelTextureSide};
  const TextureBinding binding;
  PerLane<const TextureShape*> shapes;
  PerLane<const TextureBinding*> bindings;
  shapes.fill(&shape);
  bindings.fill(&binding);
  const auto middle = [](uint32_t page) {
    return Floats((static_cast<float>(page) + 0.5F) / kPagesAcross);
  };
  std::vector<TexelQuad> quads;
  for (uint32_t y = 0; y < kPagesAcross; ++y) {
    for (uint32_t x = 0; x < kPagesAcross; ++x)
      quads.push_back(locate_texels(shapes, bindings, {middle(x), middle(y)}, Floats(0.0F))[0]);
  }
  return quads;
}

}  // namespace

TexelRead model_texel_read(Pixel row, uint32_t sample) {
  static const std::vector<TexelQuad> quads = locate_pages();
  // All the rows of a tile have the same few textures.
  const uint64_t dice = hash_of(row.x, row.y, sample % kPagesARow);
  const uint64_t texture = hash_of(row.x / kTileSide, row.y / kTileSide, dice % 32);
  return {static_cast<uint32_t>(texture % kModelTextures), quads[(dice >> 32) % quads.size()]};
}

}  // namespace ferry::simulator
