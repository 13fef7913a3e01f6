#include "render/cache/settling.h"

#include <algorithm>

namespace ferry {
namespace {

constexpr Sum kLeastPaths = 8;
// A wall matters if one of its sides is this many times as bright as the other.
constexpr double kContrastOfAWall = 4;

double total_of(std::span<const Sum> sums, uint32_t first) {
  return static_cast<double>(sums[first] + sums[first + 1] + sums[first + 2]);
}

// The matte surfaces in one block, which show where its thin walls are.
class Faces {
 public:
  explicit Faces(const CellSums& block) {
    for (size_t row = 0; row < block.size(); ++row) {
      const CacheCell cell = block.cell(row);
      if (cell.kind() != CacheCell::Kind::kMatte) continue;
      faces_.push_back({{cell.offset(0), cell.offset(1), cell.offset(2)},
                        cell.facing(),
                        total_of(block.sums(row), CellLayout::kWeight),
                        total_of(block.sums(row), CellLayout::kLight)});
    }
  }

  // Whether the cell's cube has two faces that lie back to back, of which one is far the brighter,
  // and the cell is neither. A floor may lie at the very top of its cube, so the space just in front
  // of a surface counts too.
  bool have_a_wall_through(CacheCell cell) const {
    std::array<int, 3> first;
    std::array<int, 3> end;
    for (int axis = 0; axis < 3; ++axis) {
      const uint32_t side = cell.kind() == CacheCell::Kind::kMatte ? cell.facing() >> 2 * axis & 3 : 0;
      first[axis] = cell.offset(axis) - (side == 2 ? 1 : 0);
      end[axis] = cell.offset(axis) + (1 << cell.rank()) + (side == 1 ? 1 : 0);
    }
    std::array<double, 64> weight{};
    std::array<double, 64> light{};
    for (const Face& face : faces_) {
      const auto is_within = [&](int i) {
        return face.cube[i] >= first[i] && face.cube[i] < end[i];
      };
      if (!is_within(0) || !is_within(1) || !is_within(2)) continue;
      weight[face.facing] += face.weight;
      light[face.facing] += face.light;
    }
    for (uint32_t bright = 0; bright < weight.size(); ++bright) {
      const uint32_t dark = CacheCell::opposite(bright);
      const bool is_own = cell.facing() == bright || cell.facing() == dark;
      if (is_own && cell.kind() == CacheCell::Kind::kMatte) continue;
      if (light[bright] * weight[dark] > kContrastOfAWall * light[dark] * weight[bright]) return true;
    }
    return false;
  }

 private:
  struct Face {
    std::array<int, 3> cube;
    uint32_t facing;
    double weight;
    double light;
  };

  std::vector<Face> faces_;
};

void settle_block(CellSums cells, CellSums& settled) {
  const Faces faces(cells);
  std::vector<Sum> barred(cells.sums_per_cell());
  for (int rank = 0; rank < CacheCell::kRanks; ++rank) {
    CellSums left(cells.sums_per_cell());
    for (size_t row = 0; row < cells.size(); ++row) {
      const CacheCell cell = cells.cell(row);
      const std::span<const Sum> sums = cells.sums(row);
      if (sums[CellLayout::kCount] < kLeastPaths) {
        if (rank + 1 < CacheCell::kRanks) left.add(cell.at_rank(rank + 1), sums);
      } else if (faces.have_a_wall_through(cell)) {
        barred[CellLayout::kCount] = sums[CellLayout::kCount];
        settled.add(cell, barred);
      } else {
        settled.add(cell, sums);
      }
    }
    left.compact();
    cells = std::move(left);
  }
}

}  // namespace

CellSums settle_cells(CellSums complete) {
  complete.compact();
  CellSums settled(complete.sums_per_cell());
  for (size_t row = 0; row < complete.size();) {
    CellSums block(complete.sums_per_cell());
    const uint64_t own = complete.cell(row).block();
    for (; row < complete.size() && complete.cell(row).block() == own; ++row)
      block.add(complete.cell(row), complete.sums(row));
    settle_block(std::move(block), settled);
  }
  settled.compact();
  return settled;
}

}  // namespace ferry
