#include "scene/texture.h"

#include <cstring>

#include "base/error.h"
#include "base/hash.h"
#include "scene/wrap.h"

namespace ferry {
namespace {

// The sizes of one MIP level. Places are counted in four-byte words.
template <typename Word>
struct LevelOf {
  static constexpr int kPageShift = std::countr_zero(kPageSide);

  Word width;
  Word height;

  LevelOf next() const { return {max(width >> 1, Word(1)), max(height >> 1, Word(1))}; }
  Word columns() const { return (width + (kPageSide - 1)) >> kPageShift; }
  Word rows() const { return (height + (kPageSide - 1)) >> kPageShift; }
  Word page_width(Word column) const {
    return min(Word(kPageSide), width - (column << kPageShift)) + 1;
  }
  Word page_height(Word row) const {
    return min(Word(kPageSide), height - (row << kPageShift)) + 1;
  }
  Word words() const { return (width + columns()) * (height + rows()) + columns() * rows(); }

  // These two are in bytes.
  Word page_offset(Word level_start, Word column, Word row) const {
    const Word full_row = (kPageSide + 1) * (width + columns()) + columns();
    const Word full_page = (kPageSide + 1) * page_height(row) + 1;
    return (level_start + row * full_row + column * full_page) << 2;
  }
  Word page_bytes(Word column, Word row) const {
    return (page_width(column) * page_height(row) + 1) << 2;
  }
};
using Level = LevelOf<uint32_t>;

struct AxisLookups {
  Words page;
  Words texel;  // Within it.
  Floats fraction;
  Floats texels_per_unit;
};

AxisLookups locate_on_axis(Floats coordinate, Words size,
                           const PerLane<const TextureBinding*>& bindings,
                           Wrap TextureBinding::*wrap) {
  const Words wraps =
      gather([&](int lane) { return static_cast<uint32_t>(bindings[lane]->*wrap); });
  const Mask repeats = wraps == static_cast<uint32_t>(Wrap::kRepeat);
  const Wrapped<Floats> wrapped =
      wrap_coordinate(coordinate, repeats, wraps == static_cast<uint32_t>(Wrap::kMirror));
  const Floats texels = to_float(size);
  const Floats place = wrapped.value * texels - 0.5f;
  const Mask blends = repeats || (place >= 0 && place < texels - 1);
  const Floats whole = floor(place);
  const Words texel = select(whole < 0, select(repeats, size - 1, 0), whole_part(whole));
  return {texel >> Level::kPageShift, texel & (kPageSide - 1), select(blends, place - whole, 0),
          select(blends, wrapped.slope * texels, 0)};
}

// One row of pages. `band` has their texels, and then the row below.
Bytes encode_pages(const TexelImage& band, uint64_t fingerprint, const Level& level,
                   uint32_t level_start, uint32_t row) {
  Bytes pages;
  for (uint32_t column = 0; column < level.columns(); ++column) {
    const size_t start = pages.size();
    pages.resize(start + level.page_bytes(column, row));
    const uint32_t left = column * kPageSide;
    const uint32_t own = level.page_width(column) - 1;
    uint8_t* out = pages.data() + start;
    for (uint32_t y = 0; y < level.page_height(row); ++y, out += size_t{own + 1} * 4) {
      const uint32_t* line = &band.texels[size_t{y} * band.width];
      std::memcpy(out, line + left, size_t{own} * 4);
      std::memcpy(out + size_t{own} * 4, line + (left + own) % band.width, 4);
    }
    const uint32_t checksum = page_checksum(ByteView(pages).subspan(start), fingerprint,
                                            level.page_offset(level_start, column, row));
    std::memcpy(out, &checksum, 4);
  }
  return pages;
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

Rgba filtered(const TexelImage& band, uint32_t x, uint32_t y, const Taps& across,
              const Taps& down) {
  Rgba sum{{}, 0};
  if (across.count == 2 && down.count == 2) {  // The usual case, with the same sums as below.
    const uint32_t* above = &band.texels[size_t{y} * band.width + x];
    const uint32_t* below = above + band.width;
    for (const Rgba& texel : decode_texels(band.format, {above[0], above[1], below[0], below[1]}))
      sum = sum + texel * 0.25f;
    return sum;
  }
  for (uint32_t j = 0; j < down.count; ++j) {
    for (uint32_t i = 0; i < across.count; ++i)
      sum = sum + band.at(x + i, y + j) * (across.weights[i] * down.weights[j]);
  }
  return sum;
}

// The texels of the next level that lie under that row of pages.
std::vector<uint32_t> halve(const TexelImage& band, const Level& fine, uint32_t row) {
  const Level coarse = fine.next();
  const uint32_t top = row * kPageSide / 2;
  std::vector<uint32_t> texels;
  for (uint32_t y = top; y < min(top + kPageSide / 2, coarse.height); ++y) {
    const Taps down = Taps::of(y, fine.height);
    for (uint32_t x = 0; x < coarse.width; ++x) {
      const Rgba mean = filtered(band, 2 * x, 2 * (y - top), Taps::of(x, fine.width), down);
      texels.push_back(encode_texel(band.format, mean));
    }
  }
  return texels;
}

}  // namespace

uint32_t TextureShape::level_count() const { return std::bit_width(max(width, height)); }

uint64_t TextureShape::blob_bytes() const {
  uint64_t words = 0;
  Level level{width, height};
  for (uint32_t i = 0; i < level_count(); ++i, level = level.next()) words += level.words();
  return words * 4;
}

[[gnu::flatten]] PerLane<TexelQuad> locate_texels(const PerLane<const TextureShape*>& shapes,
                                                  const PerLane<const TextureBinding*>& bindings,
                                                  WideVec2 uv, Floats footprint) {
  const WideVec2 u_axis = gather([&](int lane) { return bindings[lane]->transform.u_axis; });
  const WideVec2 v_axis = gather([&](int lane) { return bindings[lane]->transform.v_axis; });
  const WideVec2 point = u_axis * uv.x + v_axis * uv.y +
                         gather([&](int lane) { return bindings[lane]->transform.offset; });
  const Floats stretch = sqrt(abs(cross(u_axis, v_axis)));

  // The coarsest level whose texels are no bigger than the footprint.
  LevelOf<Words> level{gather(shapes, &TextureShape::width), gather(shapes, &TextureShape::height)};
  const Floats texels_across = footprint * stretch * sqrt(to_float(level.width * level.height));
  Words level_start = 0;
  for (Words across =
           min(whole_part(clamp(texels_across, 1, 0x1p20f)), max(level.width, level.height));
       any(1 < across); across = across >> 1) {
    const Mask coarser = 1 < across;
    level_start = select(coarser, level_start + level.words(), level_start);
    level = {select(coarser, level.next().width, level.width),
             select(coarser, level.next().height, level.height)};
  }

  const AxisLookups x = locate_on_axis(point.x, level.width, bindings, &TextureBinding::wrap_u);
  const AxisLookups y = locate_on_axis(point.y, level.height, bindings, &TextureBinding::wrap_v);
  const Words stride = level.page_width(x.page);
  // A TexelQuad's eight words, in order.
  return std::bit_cast<PerLane<TexelQuad>>(transposed(
      {float_of_bits(level.page_offset(level_start, x.page, y.page)),
       float_of_bits(level.page_bytes(x.page, y.page)), float_of_bits(y.texel * stride + x.texel),
       float_of_bits(stride), x.fraction, y.fraction, x.texels_per_unit, y.texels_per_unit}));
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
  const auto at = [&](int corner) { return std::bit_cast<Channels>(corners[corner]); };
  return std::bit_cast<Rgba>(
      mix(mix(at(0), at(1), fraction.x), mix(at(2), at(3), fraction.x), fraction.y));
}

Vec2f TexelPatch::gradient(int channel) const {
  const auto rise = [&](int from, int to) { return corners[to][channel] - corners[from][channel]; };
  return {mix(rise(0, 1), rise(2, 3), fraction.y) * texels_per_unit.x,
          mix(rise(0, 2), rise(1, 3), fraction.x) * texels_per_unit.y};
}

uint64_t texture_fingerprint(const TextureShape& shape, const BlobId& digest_of_texels) {
  return hash_of(shape.width, shape.height, shape.format, digest_of_texels.low);
}

uint64_t texture_fingerprint(const TexelImage& image) {
  return texture_fingerprint(shape_of(image), BlobId::of(bytes_of(image.texels)));
}

uint32_t page_checksum(ByteView page, uint64_t fingerprint, uint32_t offset) {
  return static_cast<uint32_t>(
      hash_of(hash_bytes(page.first(page.size() - 4)), fingerprint, offset));
}

bool is_intact_page(ByteView page, uint64_t fingerprint, uint32_t offset) {
  if (page.size() < 8 || page.size() > kMaxPageBytes || page.size() % 4 != 0) return false;
  uint32_t stored = 0;
  std::memcpy(&stored, page.last(4).data(), 4);
  return stored == page_checksum(page, fingerprint, offset);
}

TextureEncoder::TextureEncoder(const TextureShape& shape, uint64_t fingerprint, WriteAt write)
    : fingerprint_(fingerprint), write_(std::move(write)) {
  FERRY_ASSERT(min(shape.width, shape.height) > 0);
  FERRY_ASSERT(max(shape.width, shape.height) <= kMaxTextureSide);
  Level level{shape.width, shape.height};
  for (uint32_t start = 0; stages_.size() < shape.level_count(); level = level.next()) {
    stages_.push_back({{level.width, level.height, shape.format}, start});
    stages_.back().band.texels.reserve(size_t{level.width} * (min(level.height, kPageSide) + 1));
    start += level.words();
  }
}

void TextureEncoder::add(size_t stage, std::span<const uint32_t> texels) {
  auto& [band, start, row, top] = stages_[stage];
  const Level level{band.width, band.height};
  while (row < level.rows()) {
    // The last row of pages wraps round to the top, and waits for nothing below.
    const bool is_last = row + 1 == level.rows();
    const size_t wanted = size_t{band.width} * (level.page_height(row) - (is_last ? 1 : 0));
    const size_t taken = min(texels.size(), wanted - band.texels.size());
    band.texels.insert(band.texels.end(), texels.begin(), texels.begin() + taken);
    texels = texels.subspan(taken);
    if (band.texels.size() < wanted) return;

    if (row == 0) top.assign(band.texels.begin(), band.texels.begin() + band.width);
    if (is_last) band.texels.insert(band.texels.end(), top.begin(), top.end());
    write_(level.page_offset(start, 0, row), encode_pages(band, fingerprint_, level, start, row));
    if (stage + 1 < stages_.size()) add(stage + 1, halve(band, level, row));
    band.texels.erase(band.texels.begin(), band.texels.end() - band.width);
    ++row;
  }
  FERRY_ASSERT(texels.empty());
}

Bytes encode_texture(const TexelImage& image) {
  FERRY_ASSERT(image.texels.size() == size_t{image.width} * image.height);
  const TextureShape shape = shape_of(image);
  return assemble(shape.blob_bytes(), [&](const WriteAt& write) {
    TextureEncoder(shape, texture_fingerprint(image), write).add(image.texels);
  });
}

}  // namespace ferry
