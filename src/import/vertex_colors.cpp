#include "import/vertex_colors.h"

#include <utility>

#include "base/hash.h"

namespace ferry {
namespace {

constexpr uint32_t kLevels = 64;
constexpr uint32_t kSide = 512;
constexpr uint32_t kEntries = kSide * kSide;
static_assert(kEntries == kLevels * kLevels * kLevels);

TexelImage make_palette() {
  const auto code = [](uint32_t level) { return (level % kLevels * 255 + 31) / (kLevels - 1); };
  TexelImage image{kSide, kSide, TexelFormat::kSrgb8};
  for (uint32_t i = 0; i < kEntries; ++i) {
    image.texels.push_back(code(i) | code(i / kLevels) << 8 | code(i / kLevels / kLevels) << 16 |
                           0xffU << 24);
  }
  return image;
}

Vec2f place_in_palette(Rgb color) {
  const uint32_t texel = encode_texel(TexelFormat::kSrgb8, {color});
  const auto level = [](uint32_t code) { return ((code & 0xff) * (kLevels - 1) + 127) / 255; };
  const uint32_t entry =
      level(texel) + (level(texel >> 8) + level(texel >> 16) * kLevels) * kLevels;
  const auto middle = [](uint32_t index) { return (static_cast<float>(index) + 0.5f) / kSide; };
  return {middle(entry % kSide), middle(entry / kSide)};
}

}  // namespace

ImageSource palette_image() {
  return {hash_text("palette"), "the palette of vertex colours", 2 * sizeof(uint32_t) * kEntries,
          make_palette, kEntries};
}

void paint_from_palette(Mesh& mesh, std::span<const float> colors, size_t channels, size_t uv_set) {
  const std::vector<Vec3f> positions = std::exchange(mesh.positions, {});
  const std::vector<Vec3f> normals = std::exchange(mesh.normals, {});
  const std::vector<Vec2f> uvs = std::exchange(mesh.uvs, {});
  std::vector<Vec2f>& places = uv_set == 0 ? mesh.uvs : mesh.second_uvs;
  for (std::array<uint32_t, 3>& triangle : mesh.triangles) {
    Rgb sum;
    for (uint32_t& corner : triangle) {
      const float* color = &colors[corner * channels];
      sum += {color[0], color[1], color[2]};
      mesh.positions.push_back(positions[corner]);
      if (!normals.empty()) mesh.normals.push_back(normals[corner]);
      if (uv_set != 0) mesh.uvs.push_back(uvs.empty() ? Vec2f{} : uvs[corner]);
      corner = mesh.positions.size() - 1;
    }
    places.resize(mesh.positions.size(), place_in_palette(sum / 3));
  }
}

}  // namespace ferry
