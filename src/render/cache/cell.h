#pragma once

#include "base/hash.h"
#include "shading/shot/shot.h"

namespace ferry {

// Names a cell of the light cache: a cube of space, and one kind of thing in it. Cubes of the
// finest *rank* lie in *blocks* of 8 x 8 x 8, and each higher rank has cubes twice as wide. A key
// begins with a hash of its block, so a range of keys has whole blocks, and a fair share of all.
class CacheCell {
 public:
  static constexpr int kRanks = 4;

  enum class Kind : uint8_t {
    kMatte,   // A surface that looks alike from all sides. It faces along its normal.
    kGlossy,  // A surface or a fibre that does not. It faces along the ray.
    kDeep,    // The inside of fur or of a volume. It faces no way.
    kOdds,    // A surface, for its LightOdds. In the training each bin is a cell of its own.
    kPatch,   // No cube, but a square of the training's pixels, with all their paths.
  };

  CacheCell() = default;
  explicit CacheCell(uint64_t key) : key_(key) {}
  // `cube` counts cubes of the finest rank, whose side is named by `scale`.
  CacheCell(uint32_t scale, std::array<int64_t, 3> cube, Kind kind, Vec3f facing,
            uint32_t link_class) {
    const auto side = [](float x) -> uint64_t { return x > 0.45f ? 1 : x < -0.45f ? 2 : 0; };
    const auto part = [&](int axis, uint64_t odd) {
      return static_cast<uint64_t>(cube[axis] >> 3) * odd;
    };
    const uint64_t block = scramble(part(0, 0x9e3779b97f4a7c15) + part(1, 0xc2b2ae3d27d4eb4f) +
                                    part(2, 0xd6e8feb86659fd93) + scale +
                                    (uint64_t{link_class} >> kBitsOfLinks << 32));
    key_ = block >> kBlock << kBlock | uint64_t{static_cast<uint8_t>(kind)} << kKind |
           link_class % (1 << kBitsOfLinks) << kLinks;
    for (int axis = 0; axis < 3; ++axis)
      key_ |= (cube[axis] & 7) << (kCube + 3 * axis) | side(facing[axis]) << (kFacing + 2 * axis);
  }

  static CacheCell of_patch(uint32_t column, uint32_t row) {
    return {0, {int64_t{8} * column, int64_t{8} * row, 0}, Kind::kPatch, {}, 0};
  }

  uint64_t key() const { return key_; }
  // The hash of its block. A range of keys is a range of these.
  uint32_t place() const { return static_cast<uint32_t>(key_ >> kBlock); }
  int rank() const { return static_cast<int>(key_ >> kRank & 3); }
  Kind kind() const { return static_cast<Kind>(key_ >> kKind & 7); }
  // Two bits for each axis: 1 along it, 2 against it, and 0 across it.
  uint32_t facing() const { return key_ >> kFacing & 63; }
  static uint32_t opposite(uint32_t facing) { return (facing & 0x15) << 1 | (facing >> 1 & 0x15); }
  // Where its cube begins within its block.
  int offset(int axis) const { return static_cast<int>(key_ >> (kCube + 3 * axis) & 7); }

  // Of a cell of odds.
  uint32_t bin() const { return key_ % (1 << kLinks); }
  CacheCell with_bin(uint32_t bin) const { return CacheCell(key_ - this->bin() + bin); }

  // Of any other. *Late* paths have fewer bounces left than most, and so have cells of their own.
  CacheCell for_paths(bool are_late) const { return with_bin(are_late ? 1 : 0); }

  // The cell of that rank which contains it.
  CacheCell at_rank(int rank) const {
    const uint64_t finer = ((uint64_t{1} << rank) - 1) * 0b001'001'001 << kCube;
    return CacheCell((key_ & ~finer & ~(uint64_t{3} << kRank)) | static_cast<uint64_t>(rank)
                                                                     << kRank);
  }

 private:
  // Any higher bits of the class of the object's light links go into the block's hash.
  static constexpr int kBitsOfLinks = 8;
  // The lowest bit of each field. The bin is below them all.
  static constexpr int kLinks = 4;
  static constexpr int kFacing = kLinks + kBitsOfLinks;
  static constexpr int kKind = 18;
  static constexpr int kCube = 21;
  static constexpr int kRank = 30;
  static constexpr int kBlock = 32;

  uint64_t key_ = 0;
};

// Divides space into the finest cubes. They grow with their distance from the camera, in steps of
// two, and stand still in the source's coordinates while the camera moves.
class CellGrid {
 public:
  CellGrid() = default;
  CellGrid(const Shot& training, Vec3d scene_origin);

  // Positions are in scene space. A cube's side is this, rounded down to a power of two.
  float reach_at(Vec3d position) const {
    return max(to_float(length(position - camera_)) * per_distance_, least_side_);
  }
  float side_at(Vec3d position) const {
    return float_of_bits(bits_of(reach_at(position)) >> 23 << 23);
  }
  CacheCell cell_at(Vec3d position, float side, CacheCell::Kind kind, Vec3f facing,
                    uint32_t link_class) const {
    // Floors and walls tend to lie at round coordinates, where no face of a cube should be.
    constexpr double kOffset = 0.37;
    const Vec3d cubes = (position + origin_) * to_double(1 / side);
    const auto cube = [&](int axis) {
      return static_cast<int64_t>(std::floor(clamp(cubes[axis] + kOffset, -0x1p62, 0x1p62)));
    };
    return {bits_of(side), {cube(0), cube(1), cube(2)}, kind, facing, link_class};
  }

 private:
  Vec3d origin_;
  Vec3d camera_;
  float per_distance_ = 0;
  float least_side_ = 0;
};

}  // namespace ferry
