#pragma once

#include <cstring>

#include "base/math/box.h"
#include "base/math/rgb.h"
#include "geometry/simd.h"

// A volume's field is given at the whole-numbered points of its own space, and is linear between
// them along each axis. It is cut into cubes, its *bricks*. Each has the points of all six of its
// faces, so that it needs no neighbour. See journal/volumes.md.
namespace ferry {

// Numbers from zero to one at the points of a cube of so many cells a side. The last axis is the
// fastest.
template <int kCells>
struct SampleCube {
  static constexpr int kSide = kCells + 1;
  static constexpr int kCount = kSide * kSide * kSide;
  static constexpr float kOne = 0xffff;

  static constexpr int place_of(int x, int y, int z) { return (x * kSide + y) * kSide + z; }

  // The eight samples about a point.
  struct Cell {
    void fetch() const {
      for (const int x : {0, 1}) {
        prefetch(first + place_of(x, 0, 0));
        prefetch(first + place_of(x, 1, 1));
      }
    }
    float value() const {
      const auto pair = [&](int x, int y) {
        int both;
        std::memcpy(&both, first + place_of(x, y, 0), sizeof(both));
        return both;
      };
      const __m128i pairs = _mm_setr_epi32(pair(0, 0), pair(0, 1), pair(1, 0), pair(1, 1));
      const Float4 low = _mm_cvtepi32_ps(_mm_and_si128(pairs, _mm_set1_epi32(0xffff)));
      const Float4 four = low + (_mm_cvtepi32_ps(_mm_srli_epi32(pairs, 16)) - low) * weight[2];
      const Float4 two = four + (_mm_movehl_ps(four, four) - four) * weight[0];
      return (two[0] + (two[1] - two[0]) * weight[1]) * (1 / kOne);
    }

    const uint16_t* first;
    Float4 weight;
  };
  // The point is in cells. One outside the cube, or that is no number, is brought into it.
  Cell cell_at(Float4 point) const {
    point = _mm_min_ps(_mm_max_ps(point, _mm_setzero_ps()), _mm_set1_ps(kCells));
    const __m128i cell = _mm_min_epi32(_mm_cvttps_epi32(point), _mm_set1_epi32(kCells - 1));
    return {&samples[place_of(_mm_cvtsi128_si32(cell), _mm_extract_epi32(cell, 1),
                              _mm_extract_epi32(cell, 2))],
            point - _mm_cvtepi32_ps(cell)};
  }
  float at(Float4 point) const { return cell_at(point).value(); }

  std::array<uint16_t, (kCount + 3) / 4 * 4> samples;
};

inline constexpr int kBrickCells = 8;
// From a brick's least value to its greatest.
using BrickValues = SampleCube<kBrickCells>;
// The colour of a field that has one, at half the resolution. It multiplies the values.
using TintChannel = SampleCube<kBrickCells / 2>;
using BrickTints = std::array<TintChannel, 3>;

// Neighbouring bricks of one size share a *macrocell*, a cube of so many each way. It has one
// majorant, so a ray in a thin volume need not look at each brick that it crosses.
inline constexpr int kMacrocellSide = 8;

// Where a brick is, and the range of its values. If that is one value it has no BrickValues, and
// may be of any size. Otherwise its size is kBrickCells.
struct BrickExtent {
  static constexpr float kFarthest = 1 << 22;
  static constexpr float kMostValue = 1e18f;

  bool is_uniform() const { return least == most; }
  // It needs no padding: a ray's stretch in it is worked out from these very planes.
  Box box() const { return {lower, lower + Vec3f{size, size, size}}; }
  // Along one axis, from the lower corner of its macrocell.
  int place_in_macrocell(int axis) const {
    return static_cast<int>(std::floor(lower[axis] / size)) & (kMacrocellSide - 1);
  }
  Vec3f macrocell_corner() const {
    const auto along = [&](int axis) { return lower[axis] - size * place_in_macrocell(axis); };
    return {along(0), along(1), along(2)};
  }
  bool is_sound() const {
    return is_finite(lower) && max_component(abs(lower)) <= kFarthest && size >= 1 &&
           size <= kFarthest && least >= 0 && least <= most && most <= kMostValue;
  }

  Vec3f lower;
  float size;
  float least;
  float most;
};

}  // namespace ferry
