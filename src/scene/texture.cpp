#include "scene/texture.h"

#include <cstring>

#include "base/error.h"
#include "base/hash.h"
#include "scene/wrap.h"

namespace ferry {
namespace {

// The sizes of one MIP level. Places are counted in four-byte words.
struct Level {
  uint32_t width;
  uint32_t height;

  Level next() const { return {max(width / 2, 1U), max(height / 2, 1U)}; }
  uint32_t columns() const { return divide_up(width, kPageSide); }
  uint32_t rows() const { return divide_up(height, kPageSide); }
  uint32_t page_width(uint32_t column) const {
    return min(kPageSide, width - column * kPageSide) + 1;
  }
  uint32_t page_height(uint32_t row) const { return min(kPageSide, height - row * kPageSide) + 1; }
  uint32_t words() const { return (width + columns()) * (height + rows()) + columns() * rows(); }

  PageExtent page(uint32_t level_start, uint32_t column, uint32_t row) const {
    const uint32_t full_row = (kPageSide + 1) * (width + columns()) + columns();
    const uint32_t full_page = (kPageSide + 1) * page_height(row) + 1;
    return {(level_start + row * full_row + column * full_page) * 4,
            (page_width(column) * page_height(row) + 1) * 4};
  }
};

// Where a level starts. All the levels are sized at once, since a loop of unforeseeable length
// would cost more than the rest of a lookup.
uint32_t words_before(const TextureShape& shape, uint32_t depth) {
  using Words = uint32_t __attribute__((vector_size(32)));
  static_assert(std::bit_width(kMaxTextureSide) <= 16);
  Words sums{};
  for (const uint32_t first : {0, 8}) {
    const Words levels = Words{0, 1, 2, 3, 4, 5, 6, 7} + first;
    const auto shrunk = [&](uint32_t side) -> Words {
      return side >> levels > 0 ? side >> levels : 1;
    };
    const Words width = shrunk(shape.width);
    const Words height = shrunk(shape.height);
    const Words columns = (width + (kPageSide - 1)) / kPageSide;
    const Words rows = (height + (kPageSide - 1)) / kPageSide;
    sums += levels < depth ? (width + columns) * (height + rows) + columns * rows : 0;
  }
  sums += __builtin_shufflevector(sums, sums, 4, 5, 6, 7, 0, 1, 2, 3);
  return sums[0] + sums[1] + sums[2] + sums[3];
}

uint32_t page_checksum(ByteView page, uint32_t offset) {
  return static_cast<uint32_t>(hash_bytes(page.first(page.size() - 4), offset));
}

struct AxisLookup {
  uint32_t texel;
  float fraction;
  float texels_per_unit;
};

[[gnu::always_inline]] inline AxisLookup locate_on_axis(float coordinate, uint32_t size,
                                                        Wrap wrap) {
  const Wrapped wrapped = wrap_coordinate(coordinate, wrap);
  const auto texels = static_cast<float>(size);
  const float place = wrapped.value * texels - 0.5f;
  if (wrap != Wrap::kRepeat && !(place >= 0 && place < texels - 1)) {
    return {place < 0 ? 0 : size - 1, 0, 0};
  }
  const float whole = std::floor(place);
  return {whole < 0 ? size - 1 : static_cast<uint32_t>(whole), place - whole,
          wrapped.slope * texels};
}

void write_pages(const TexelImage& image, uint32_t level_start, Bytes& blob) {
  const Level level{image.width, image.height};
  for (uint32_t row = 0; row < level.rows(); ++row) {
    for (uint32_t column = 0; column < level.columns(); ++column) {
      const PageExtent extent = level.page(level_start, column, row);
      const uint32_t left = column * kPageSide;
      const uint32_t own = level.page_width(column) - 1;
      uint8_t* out = blob.data() + extent.offset;
      for (uint32_t y = 0; y < level.page_height(row); ++y, out += size_t{own + 1} * 4) {
        const uint32_t* line =
            &image.texels[size_t{(row * kPageSide + y) % image.height} * image.width];
        std::memcpy(out, line + left, size_t{own} * 4);
        std::memcpy(out + size_t{own} * 4, line + (left + own) % image.width, 4);
      }
      const uint32_t checksum =
          page_checksum(ByteView(blob).subspan(extent.offset, extent.bytes), extent.offset);
      std::memcpy(out, &checksum, 4);
    }
  }
}

// The box filter of one coarser texel along one axis. An odd size gives it three taps.
struct Taps {
  uint32_t count;
  std::array<float, 3> weights;

  static Taps of(uint32_t coarse_texel, uint32_t fine_size) {
    if (fine_size == 1) return {1, {1}};
    if (fine_size % 2 == 0) return {2, {0.5f, 0.5f}};
    const auto share = [&](uint32_t n) {
      return static_cast<float>(n) / static_cast<float>(fine_size);
    };
    return {3,
            {share(fine_size / 2 - coarse_texel), share(fine_size / 2), share(coarse_texel + 1)}};
  }
};

TexelImage halve(const TexelImage& fine) {
  const Level level = Level{fine.width, fine.height}.next();
  TexelImage coarse{level.width, level.height, fine.format, {}};
  coarse.texels.reserve(size_t{level.width} * level.height);
  for (uint32_t y = 0; y < level.height; ++y) {
    const Taps down = Taps::of(y, fine.height);
    for (uint32_t x = 0; x < level.width; ++x) {
      const Taps across = Taps::of(x, fine.width);
      Rgba sum{{}, 0};
      for (uint32_t j = 0; j < down.count; ++j) {
        for (uint32_t i = 0; i < across.count; ++i) {
          sum = sum + fine.at(2 * x + i, 2 * y + j) * (across.weights[i] * down.weights[j]);
        }
      }
      coarse.texels.push_back(encode_texel(fine.format, sum));
    }
  }
  return coarse;
}

}  // namespace

uint32_t TextureShape::level_count() const { return std::bit_width(max(width, height)); }

uint64_t TextureShape::blob_bytes() const {
  uint64_t words = 0;
  Level level{width, height};
  for (uint32_t i = 0; i < level_count(); ++i, level = level.next()) words += level.words();
  return words * 4;
}

TexelQuad locate_texels(const TextureShape& shape, Vec2f point, float footprint, Wrap wrap_u,
                        Wrap wrap_v) {
  // The coarsest level whose texels are no bigger than the footprint.
  const float texels_across = footprint * std::sqrt(static_cast<float>(shape.width * shape.height));
  const uint32_t wanted =
      std::bit_width(static_cast<uint32_t>(clamp(texels_across, 1.0f, 0x1p20f)));
  const uint32_t depth = min(wanted, shape.level_count()) - 1;
  const Level level{max(shape.width >> depth, 1U), max(shape.height >> depth, 1U)};
  const uint32_t level_start = words_before(shape, depth);

  const AxisLookup x = locate_on_axis(point.x, level.width, wrap_u);
  const AxisLookup y = locate_on_axis(point.y, level.height, wrap_v);
  const uint32_t stride = level.page_width(x.texel / kPageSide);
  return {level.page(level_start, x.texel / kPageSide, y.texel / kPageSide),
          y.texel % kPageSide * stride + x.texel % kPageSide,
          stride,
          {x.fraction, y.fraction},
          {x.texels_per_unit, y.texels_per_unit}};
}

Texels TexelQuad::read(ByteView page_bytes) const {
  FERRY_ASSERT(page_bytes.size() == page.bytes);
  Texels texels = places();
  for (uint32_t& texel : texels) std::memcpy(&texel, &page_bytes[size_t{texel} * 4], 4);
  return texels;
}

TexelPatch TexelPatch::decode(TexelFormat format, const TexelQuad& quad, const Texels& texels) {
  return {decode_texels(format, texels), quad.fraction, quad.texels_per_unit};
}

Rgba TexelPatch::value() const {
  using Channels = float __attribute__((vector_size(sizeof(Rgba))));
  const auto [a, b, c, d] = std::bit_cast<std::array<Channels, 4>>(corners);
  return std::bit_cast<Rgba>(mix(mix(a, b, fraction.x), mix(c, d, fraction.x), fraction.y));
}

Vec2f TexelPatch::gradient(int channel) const {
  const auto rise = [&](int from, int to) { return corners[to][channel] - corners[from][channel]; };
  return {mix(rise(0, 1), rise(2, 3), fraction.y) * texels_per_unit.x,
          mix(rise(0, 2), rise(1, 3), fraction.x) * texels_per_unit.y};
}

bool is_intact_page(ByteView page, uint32_t offset) {
  if (page.size() < 8 || page.size() > kMaxPageBytes || page.size() % 4 != 0) return false;
  uint32_t stored = 0;
  std::memcpy(&stored, page.last(4).data(), 4);
  return stored == page_checksum(page, offset);
}

Bytes encode_texture(const TexelImage& image) {
  FERRY_ASSERT(min(image.width, image.height) > 0);
  FERRY_ASSERT(max(image.width, image.height) <= kMaxTextureSide);
  FERRY_ASSERT(image.texels.size() == size_t{image.width} * image.height);
  Bytes blob(TextureShape{image.width, image.height, image.format}.blob_bytes());
  TexelImage coarser;
  uint32_t level_start = 0;
  for (const TexelImage* level = &image;; level = &coarser) {
    write_pages(*level, level_start, blob);
    level_start += Level{level->width, level->height}.words();
    if (level->texels.size() == 1) break;
    coarser = halve(*level);
  }
  FERRY_ASSERT(size_t{level_start} * 4 == blob.size());
  return blob;
}

}  // namespace ferry
