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

// A row of texels in which one channel runs from 0 to 1, so that a lookup gives back one
// coordinate. The other does not count. A footprint thus has no area there, and no coarser level is
// ever read.
ColorRamp ramp(uint32_t channel, uint8_t uv_set, Vec2f coordinate) {
  constexpr uint32_t kLength = 256;
  const auto load = [shift = 8 * channel] {
    TexelImage image{kLength, 1, TexelFormat::kLinear8};
    for (uint32_t x = 0; x < kLength; ++x) image.texels.push_back(~((kLength - 1 - x) << shift));
    return image;
  };
  const ImageSource source{hash_of(hash_text("ramp of a channel"), channel) | 1,
                           "a ramp for vertex colours", sizeof(uint32_t) * kLength, load, kLength};
  constexpr float kTexel = 1.0f / kLength;
  const Vec2f along = coordinate * (1 - kTexel);
  const Texture texture{Rgb::gray(1),
                        std::make_shared<Pattern>(Pattern{source, kLength, 1}),
                        {{along.x, 0}, {along.y, 0}, {kTexel / 2, 0.5f}},
                        Wrap::kClamp};
  ColorRamp result{texture.pattern, texture.binding({})};
  result.binding.uv_set = uv_set;
  return result;
}

}  // namespace

std::array<ColorRamp, 3> color_ramps() {
  return {ramp(0, 0, {1, 0}), ramp(1, 0, {0, 1}), ramp(2, 1, {1, 0})};
}

void paint_from_ramps(Mesh& mesh, std::span<const float> colors, size_t channels) {
  mesh.uvs.clear();
  mesh.second_uvs.clear();
  for (size_t first = 0; first < colors.size(); first += channels) {
    mesh.uvs.push_back({colors[first], colors[first + 1]});
    mesh.second_uvs.push_back({colors[first + 2], colors[first + 2]});
  }
}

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
