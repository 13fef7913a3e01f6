#pragma once

#include <cstring>

#include "geometry/bvh.h"
#include "geometry/triangle.h"

// A region's triangles are packed without loss, and read where they lie. The leaves of one node
// make a cluster, which has, in this order:
//   - a word for each triangle: three vertex numbers, the distance to the header, and a flag;
//   - the ClusterHeader;
//   - the positions. A coordinate is its float's bits less a base, in zero to four bytes;
//   - a PackedColumn for each attribute, and then the bits of all of them.
// A ray reads only the first three. See journal/packed-regions.md.
namespace ferry {

struct ClusterHeader {
  static constexpr uint32_t kWords = 5;
  static constexpr uint32_t kWidthCodes = 5 * 5 * 5;

  std::array<uint32_t, 3> base;
  uint8_t widths;  // The bytes of x, y and z, as the digits of a number in base five, x last.
  uint8_t stride;  // Their sum.
  uint8_t vertices;
  uint8_t columns;  // The attributes after these are zero.
  uint32_t node;    // Whose leaves it has.
};
static_assert(sizeof(ClusterHeader) == ClusterHeader::kWords * sizeof(uint32_t));

// The first two have a value for each triangle, and the others for each vertex.
enum class Attribute { kSurface, kIndex, kNormalLow, kNormalHigh, kU, kV, kSecondU, kSecondV };
inline constexpr int kAttributeCount = 8;

// The values of one attribute, less a base, stand in a table from bit `start` on. Where many are
// equal, the table has each once, and their keys run backward from `start`.
struct PackedColumn {
  // The most bytes that are read from the one in which a field starts.
  static constexpr size_t kReadBytes = sizeof(uint64_t);

  uint32_t at(const uint8_t* bits, uint32_t item) const {
    const auto field = [&](uint32_t first, uint32_t width) {
      uint64_t word;
      std::memcpy(&word, bits + first / 8, kReadBytes);
      return static_cast<uint32_t>(_bzhi_u64(word >> first % 8, width));
    };
    const uint32_t key =
        field(start - (item + 1) * key_bits, key_bits) | (key_bits == 0 ? item : 0);
    return base + field(start + key * value_bits, value_bits);
  }

  uint32_t base;
  uint16_t start;
  uint8_t value_bits;
  uint8_t key_bits;
};

// A triangle in a sound cluster. As the first of a leaf, it also gives those that follow it.
class PackedTriangle {
 public:
  static constexpr uint32_t kSeeThrough = 1U << 31;
  static uint32_t words_to_header(uint32_t word) { return (word & ~kSeeThrough) >> 24; }

  explicit PackedTriangle(const uint32_t* word) : word_(word) {}

  // Prefetches the leaf's words, the header and the first positions.
  void fetch() const { prefetch_all<193>(word_); }
  // Prefetches what else `lanes` reads. Vertices are in the order of their first use, so the newest
  // of the last triangle and the oldest of a few others reach nearly all the cache lines.
  void fetch_lanes(uint32_t count) const {
    const auto fetch_corner = [&](uint32_t lane, int corner) {
      prefetch(position_of(PackedTriangle(word_ + lane).vertex(corner)) + 8 * corner);
    };
    for (const uint32_t lane : {0U, count / 2, count - 1}) {
      fetch_corner(lane, 0);
      fetch_corner(lane, 2);
    }
  }
  void fetch_attributes() const { prefetch_all<513>(columns()); }

  // The corners of a leaf's triangles. Spare lanes repeat the last.
  [[gnu::always_inline]] std::array<Point8, 3> lanes(uint32_t count) const;
  // A bit for each of a leaf's triangles of which Region::is_see_through holds.
  uint32_t see_through(uint32_t count) const {
    return _bzhi_u32(mask_of(load_words(word_)), count);
  }

  // The fourth lane is zero.
  Float4 position(int corner) const {
    const __m128i base = _mm_blend_epi32(load(&header()), _mm_setzero_si128(), 8);
    return _mm_castsi128_ps(
        _mm_add_epi32(base, _mm_shuffle_epi8(load(position_of(vertex(corner))), widening())));
  }
  Corners corners() const {
    const auto point = [](Float4 p) { return Vec3f{p[0], p[1], p[2]}; };
    return {point(position(0)), point(position(1)), point(position(2))};
  }

  uint32_t surface() const { return of_triangle(Attribute::kSurface); }
  uint32_t index() const { return of_triangle(Attribute::kIndex); }
  // Four attributes of each corner, from that one on.
  using FourWords = uint32_t __attribute__((vector_size(16)));
  [[gnu::always_inline]] std::array<FourWords, 3> of_corners(Attribute first) const;
  // As in RegionVertex.
  std::array<uint32_t, 3> normals() const {
    const auto [a, b, c] = of_corners(Attribute::kNormalLow);
    return {a[0] | a[1] << 16, b[0] | b[1] << 16, c[0] | c[1] << 16};
  }
  std::array<Vec2f, 3> uvs(uint8_t uv_set) const {
    const auto [a, b, c] = of_corners(uv_set ? Attribute::kSecondU : Attribute::kU);
    const auto uv = [](FourWords w) { return Vec2f{float_of_bits(w[0]), float_of_bits(w[1])}; };
    return {uv(a), uv(b), uv(c)};
  }

 private:
  // For each code of widths, the shuffle that makes three words of a position's bytes.
  alignas(16) static constexpr auto kWidenings = [] {
    std::array<std::array<uint8_t, 16>, ClusterHeader::kWidthCodes> shuffles{};
    for (uint32_t code = 0; code < shuffles.size(); ++code) {
      shuffles[code].fill(0x80);
      uint8_t next = 0;
      for (uint32_t axis = 0, rest = code; axis < 3; ++axis, rest /= 5) {
        for (uint32_t byte = 0; byte < rest % 5; ++byte) shuffles[code][4 * axis + byte] = next++;
      }
    }
    return shuffles;
  }();

  static __m128i load(const void* bytes) {
    return _mm_loadu_si128(static_cast<const __m128i*>(bytes));
  }

  uint32_t vertex(int corner) const { return *word_ >> 8 * corner & 0xff; }
  const ClusterHeader& header() const {
    return *reinterpret_cast<const ClusterHeader*>(word_ + words_to_header(*word_));
  }
  __m128i widening() const { return load(kWidenings[header().widths].data()); }
  const uint8_t* position_of(size_t vertex) const {
    return reinterpret_cast<const uint8_t*>(&header() + 1) + vertex * header().stride;
  }
  // The columns' bits are counted from here too.
  const uint8_t* columns() const { return position_of(header().vertices); }
  PackedColumn column(Attribute attribute) const {
    PackedColumn found;
    std::memcpy(&found, columns() + static_cast<size_t>(attribute) * sizeof(found), sizeof(found));
    return found;
  }
  // Triangles are counted back from the header. Their two columns are never left out.
  uint32_t of_triangle(Attribute attribute) const {
    return column(attribute).at(columns(), words_to_header(*word_) - 1);
  }

  const uint32_t* word_;
};

// As PackedColumn::at, with a column in each lane. One that is left out is read as zeros.
inline std::array<PackedTriangle::FourWords, 3> PackedTriangle::of_corners(Attribute first) const {
  using Longs = uint64_t __attribute__((vector_size(32)));
  const uint8_t* const bits = columns();
  const auto four = Longs(_mm256_maskload_epi64(
      reinterpret_cast<const long long*>(bits) + static_cast<int>(first),
      _mm256_set1_epi64x(header().columns - static_cast<int>(first)) > __m256i{0, 1, 2, 3}));
  const Longs start = four >> 32 & 0xffff;
  const Longs value_bits = four >> 48 & 0xff;
  const Longs key_bits = four >> 56;
  const auto times = [](Longs a, Longs b) {
    return Longs(_mm256_mul_epu32(__m256i(a), __m256i(b)));
  };
  const auto fields = [&](Longs from, Longs width) __attribute__((always_inline)) {
    auto bytes = std::bit_cast<std::array<uint64_t, 4>>(from >> 3);
    asm("" : "+m"(bytes));  // Loading them costs less than taking them out of the vector.
    const auto word = [&](int lane) {
      uint64_t found;
      std::memcpy(&found, bits + bytes[lane], PackedColumn::kReadBytes);
      return found;
    };
    return Longs{word(0), word(1), word(2), word(3)} >> (from & 7) & ~(~Longs{} << width);
  };
  std::array<FourWords, 3> corners;
#pragma GCC unroll 3
  for (int corner = 0; corner < 3; ++corner) {
    const Longs item = Longs{} + vertex(corner);
    const Longs key =
        fields(start - key_bits - times(item, key_bits), key_bits) | (item & Longs(key_bits == 0));
    const Longs values = four + fields(start + times(key, value_bits), value_bits);
    corners[corner] = FourWords(_mm256_castsi256_si128(
        _mm256_permutevar8x32_epi32(__m256i(values), _mm256_setr_epi32(0, 2, 4, 6, 0, 0, 0, 0))));
  }
  return corners;
}

inline std::array<Point8, 3> PackedTriangle::lanes(uint32_t count) const {
  const ClusterHeader& cluster = header();
  const __m256i own = _mm256_min_epu32(_mm256_setr_epi32(0, 1, 2, 3, 4, 5, 6, 7),
                                       _mm256_set1_epi32(static_cast<int>(count - 1)));
  const __m256i words = _mm256_permutevar8x32_epi32(load_words(word_), own);
  // Where each position starts: [corner % 2][lane][corner / 2].
  std::array<std::array<std::array<uint16_t, 2>, kMaxLeafItems>, 2> starts;
  const __m256i stride = _mm256_set1_epi16(cluster.stride);
  store_words(_mm256_maddubs_epi16(words, stride), starts[0].data());
  store_words(_mm256_maddubs_epi16(words, _mm256_slli_epi16(stride, 8)), starts[1].data());
  asm("" : "+m"(starts));  // Loading them costs less than taking them out of the vectors.

  const uint8_t* const positions = position_of(0);
  const __m256i shuffle = _mm256_broadcastsi128_si256(widening());
  std::array<Point8, 3> corners;
#pragma GCC unroll 3
  for (int corner = 0; corner < 3; ++corner) {
    const auto pair = [&](int lane) {
      const auto at = [&](int i) { return load(positions + starts[corner % 2][i][corner / 2]); };
      return _mm256_castsi256_ps(
          _mm256_shuffle_epi8(_mm256_set_m128i(at(lane + 4), at(lane)), shuffle));
    };
    corners[corner] = Point8::of_pairs(pair(0), pair(1), pair(2), pair(3));
#pragma GCC unroll 3
    for (int axis = 0; axis < 3; ++axis) {
      Float8& values = corners[corner].axis[axis];
      values = _mm256_castsi256_ps(_mm256_add_epi32(
          _mm256_castps_si256(values), _mm256_set1_epi32(static_cast<int>(cluster.base[axis]))));
    }
  }
  return corners;
}

}  // namespace ferry
