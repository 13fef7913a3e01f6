#include "scene/alpha_mask.h"

#include <algorithm>

#include "base/formats.h"
#include "base/section_stream.h"
#include "scene/released/convert.h"
#include "scene/wrap.h"

namespace ferry {
namespace {

constexpr size_t kTileSide = 16;
constexpr size_t kTileTexels = kTileSide * kTileSide;
constexpr size_t kHardTileBytes = kTileTexels / 8;
using TileTexels = std::array<uint8_t, kTileTexels>;

struct Tile {
  enum Kind : uint32_t { kEven, kHard, kSoft };

  static Tile of(uint32_t word) { return {static_cast<Kind>(word & 3), word >> 2}; }
  uint32_t word() const { return value << 2 | kind; }

  size_t offset() const { return size_t{value} * kHardTileBytes; }
  size_t bytes() const { return std::array{size_t{0}, kHardTileBytes, kTileTexels}[kind]; }

  Kind kind;
  uint32_t value;  // An even tile's coverage, or else where its texels are.
};

size_t tiles_across(uint32_t texels) { return divide_up<size_t>(texels, kTileSide); }

bool is_hard(uint8_t texel) { return texel == 0 || texel == 255; }

Tile::Kind kind_of(const TileTexels& texels) {
  if (std::ranges::count(texels, texels[0]) == kTileTexels) return Tile::kEven;
  return std::ranges::all_of(texels, is_hard) ? Tile::kHard : Tile::kSoft;
}

// The two texels on one axis that a point lies between.
struct Neighbours {
  static constexpr uint32_t kWhole = 256;
  static_assert(kWhole * kWhole == AlphaMask::kThresholdSteps);

  Neighbours(float coordinate, uint32_t size, Wrap wrap) {
    const double wrapped =
        wrap_coordinate(coordinate, wrap == Wrap::kRepeat, wrap == Wrap::kMirror).value;
    // From the middle of a texel before the first.
    const auto place = static_cast<uint64_t>((wrapped * size + 0.5) * kWhole + 0.5);
    const size_t after = place / kWhole;
    const size_t last = size - 1;
    const bool repeats = wrap == Wrap::kRepeat;
    texels[0] = after > 0 ? after - 1 : repeats ? last : 0;
    texels[1] = after <= last ? after : repeats ? 0 : last;
    weights[1] = place % kWhole;
    weights[0] = kWhole - weights[1];
  }

  size_t nearest() const { return texels[2 * weights[1] / kWhole]; }

  std::array<size_t, 2> texels;
  std::array<uint32_t, 2> weights;
};

}  // namespace

Bytes AlphaMask::encode(uint32_t width, uint32_t height, Bytes coverage, uint32_t threshold) {
  FERRY_ASSERT(!coverage.empty() && coverage.size() == size_t{width} * height);
  std::vector<uint32_t> tiles(tiles_across(width) * tiles_across(height));
  const auto texels_of = [&](size_t tile) {
    const size_t left = tile % tiles_across(width) * kTileSide;
    const size_t top = tile / tiles_across(width) * kTileSide;
    TileTexels texels;
    for (size_t i = 0; i < kTileTexels; ++i) {
      texels[i] = coverage[min<size_t>(top + i / kTileSide, height - 1) * width +
                           min<size_t>(left + i % kTileSide, width - 1)];
    }
    return texels;
  };
  size_t size = 0;
  for (size_t i = 0; i < tiles.size(); ++i) {
    const TileTexels texels = texels_of(i);
    Tile tile{kind_of(texels), texels[0]};
    if (tile.kind != Tile::kEven) tile.value = static_cast<uint32_t>(size / kHardTileBytes);
    tiles[i] = tile.word();
    size += tile.bytes();
  }
  Bytes stored(size);
  for (size_t i = 0; i < tiles.size(); ++i) {
    const Tile tile = Tile::of(tiles[i]);
    if (tile.kind == Tile::kEven) continue;
    const TileTexels texels = texels_of(i);
    uint8_t* first = stored.data() + tile.offset();
    if (tile.kind == Tile::kSoft) {
      std::ranges::copy(texels, first);
    } else {
      for (size_t bit = 0; bit < kTileTexels; ++bit) first[bit / 8] |= (texels[bit] & 1) << bit % 8;
    }
  }
  coverage = Bytes();
  SectionWriter writer(kMaskTag);
  writer.add_one(Header{width, height, threshold});
  writer.add(tiles);
  writer.add(stored);
  return std::move(writer).finish();
}

AlphaMask::AlphaMask(Bytes blob, const std::string& name) : blob_(std::move(blob)) {
  read_layout(blob_.size(), name);
}

AlphaMask::AlphaMask(PagedBlob blob, const std::string& name) : paged_(std::move(blob)) {
  read_layout(paged_->size(), name);
}

void AlphaMask::read_layout(uint64_t size, const std::string& name) {
  alignas(kSectionAlignment) std::array<uint32_t, 7> head{};
  for (size_t i = 0; i < min(head.size(), size / sizeof(uint32_t)); ++i)
    head[i] = word(i * sizeof(uint32_t));
  SectionReader reader(bytes_of(std::span<const uint32_t>(head)), name);
  if (!released::convert(reader, header_)) {
    reader.require_tag(kMaskTag);
    header_ = reader.next_one<Header>();
  }
  const uint64_t tiles = tiles_across(header_.width) * tiles_across(header_.height);
  tiles_ = records_start(reader.position());
  texels_ = records_start(tiles_ + tiles * sizeof(uint32_t));
  reader.require(texels_ <= size, "it is cut short");
  const auto length_of = [&](uint64_t section) {
    return word(section - 8) | uint64_t{word(section - 4)} << 32;
  };
  reader.require(tiles > 0 && length_of(tiles_) == tiles * sizeof(uint32_t),
                 "its size and its tiles disagree");
  const uint64_t stored = length_of(texels_);
  reader.require(stored <= size - texels_, "it is cut short");
  for (uint64_t i = 0; i < tiles; ++i) {
    const Tile tile = Tile::of(word(tiles_ + i * sizeof(uint32_t)));
    reader.require(tile.kind == Tile::kEven
                       ? tile.value <= 255
                       : tile.kind <= Tile::kSoft && tile.offset() + tile.bytes() <= stored,
                   "a tile lies outside its texels");
    if (tile.kind == Tile::kEven ? !is_hard(static_cast<uint8_t>(tile.value))
                                 : tile.kind == Tile::kSoft)
      is_all_hard_ = false;
  }
}

inline uint32_t AlphaMask::word(uint64_t offset) const {
  if (paged_) return paged_->word(offset);
  uint32_t value = 0;
  std::memcpy(&value, blob_.data() + offset, sizeof(value));
  return value;
}

inline uint8_t AlphaMask::byte(uint64_t offset) const {
  return static_cast<uint8_t>(word(offset - offset % 4) >> offset % 4 * 8);
}

inline uint8_t AlphaMask::texel(size_t x, size_t y) const {
  const size_t number = y / kTileSide * tiles_across(header_.width) + x / kTileSide;
  const Tile tile = Tile::of(word(tiles_ + number * sizeof(uint32_t)));
  const size_t place = y % kTileSide * kTileSide + x % kTileSide;
  // No branch could predict the kind. An even tile reads the start of the blob, for nothing.
  const size_t bit = place << 3 * (tile.kind >> 1);
  const uint8_t stored = byte((texels_ + tile.offset() + bit / 8) * ((tile.kind + 1) >> 1));
  const std::array<uint8_t, 3> by_kind = {static_cast<uint8_t>(tile.value),
                                          static_cast<uint8_t>((stored >> bit % 8 & 1) * 255),
                                          stored};
  return by_kind[tile.kind];
}

float AlphaMask::coverage(Vec2f point, Wrap wrap_u, Wrap wrap_v) const {
  const Neighbours x(point.x, header_.width, wrap_u);
  const Neighbours y(point.y, header_.height, wrap_v);
  // To cut the blend of four hard texels at a half would wear away fine dots and lines.
  const auto nearest = [&] { return static_cast<float>(texel(x.nearest(), y.nearest()) & 1); };
  if (header_.threshold == 0 && is_all_hard_) return nearest();
  uint32_t sum = 0;
  bool are_hard = true;
  for (int corner = 0; corner < 4; ++corner) {
    const uint8_t value = texel(x.texels[corner & 1], y.texels[corner >> 1]);
    sum += value * x.weights[corner & 1] * y.weights[corner >> 1];
    are_hard = are_hard && is_hard(value);
  }
  if (header_.threshold != 0) return sum < header_.threshold ? 0 : 1;
  if (are_hard) return nearest();
  return static_cast<float>(sum) / square(Neighbours::kWhole) / 255;
}

}  // namespace ferry
