#include "render/cache/settling.h"

#include <algorithm>

#include "render/cache/light_odds.h"

namespace ferry {
namespace {

// A pixel sees many cells of surfaces, and their errors cancel. It sees only a few deep ones.
constexpr uint32_t kLeastDeepPaths = 64;
// A wall matters if one of its sides is this many times as bright as the other.
constexpr double kContrastOfAWall = 4;
// Most paths find little light even in a bright place, so a few dark ones prove nothing. The dark
// side is judged as if so many paths of the bright side were among its own.
constexpr double kDoubt = 2;
// A cube may have too little of a wall for any path to have hit it. So a face is taken to go on for
// this many cubes.
constexpr int kReachOfAFace = 2;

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
                        static_cast<double>(block.sums(row)[CellLayout::kCount]),
                        total_of(block.sums(row), CellLayout::kWeight),
                        total_of(block.sums(row), CellLayout::kLight)});
    }
  }

  // Whether two faces that lie back to back run through the cell's cube, of which one is far the
  // brighter, and the cell is neither.
  bool have_a_wall_through(CacheCell cell) const {
    std::array<double, 64> paths{};
    std::array<double, 64> weight{};
    std::array<double, 64> light{};
    for (const Face& face : faces_) {
      const auto is_within = [&](int axis) {
        const int margin = (face.facing >> 2 * axis & 3) == 0 ? kReachOfAFace : 0;
        const int offset = face.cube[axis] - cell.offset(axis);
        return offset >= -margin && offset < (1 << cell.rank()) + margin;
      };
      if (!is_within(0) || !is_within(1) || !is_within(2)) continue;
      paths[face.facing] += face.paths;
      weight[face.facing] += face.weight;
      light[face.facing] += face.light;
    }
    for (uint32_t bright = 0; bright < weight.size(); ++bright) {
      const uint32_t dark = CacheCell::opposite(bright);
      const bool is_own = cell.facing() == bright || cell.facing() == dark;
      if (is_own && cell.kind() == CacheCell::Kind::kMatte) continue;
      if (weight[bright] == 0 || weight[dark] == 0) continue;
      const double of_bright = light[bright] / weight[bright];
      const double of_dark =
          mix(light[dark] / weight[dark], of_bright, kDoubt / (kDoubt + paths[dark]));
      if (of_bright > kContrastOfAWall * of_dark) return true;
    }
    return false;
  }

 private:
  struct Face {
    std::array<int, 3> cube;
    uint32_t facing;
    double paths;
    double weight;
    double light;
  };

  std::vector<Face> faces_;
};

// The rows from `first` on are the bins of one cell of odds. Returns the row after them.
size_t settle_odds(const CellSums& cells, size_t first, CellSums& settled) {
  const CacheCell cell = cells.cell(first).with_bin(0);
  std::array<double, LightOdds::kBins> light{};
  std::vector<Sum> sums(cells.sums_per_cell());
  uint32_t known = 0;
  size_t row = first;
  for (; row < cells.size() && cells.cell(row).with_bin(0).key() == cell.key(); ++row) {
    const std::span<const Sum> own = cells.sums(row);
    const uint32_t bin = cells.cell(row).bin();
    const double weight = total_of(own, CellLayout::kWeight);
    if (bin >= LightOdds::kBins) continue;
    sums[CellLayout::kCount] += own[CellLayout::kCount];
    if (own[CellLayout::kCount] < CellLayout::kLeastPaths || weight == 0) continue;
    light[bin] = total_of(own, CellLayout::kLight) / weight;
    ++known;
  }
  if (known == LightOdds::kBins) sums[CellLayout::kLight] = LightOdds::learned_from(light).bits();
  settled.add(cell, sums);
  return row;
}

void settle_block(CellSums cells, CellSums& settled) {
  const Faces faces(cells);
  std::vector<Sum> barred(cells.sums_per_cell());
  for (int rank = 0; rank < CacheCell::kRanks; ++rank) {
    CellSums left(cells.sums_per_cell());
    for (size_t row = 0; row < cells.size(); ++row) {
      const CacheCell cell = cells.cell(row);
      const std::span<const Sum> sums = cells.sums(row);
      const bool is_deep = cell.kind() == CacheCell::Kind::kDeep;
      if (sums[CellLayout::kCount] < (is_deep ? kLeastDeepPaths : CellLayout::kLeastPaths)) {
        if (rank + 1 < CacheCell::kRanks) left.add(cell.at_rank(rank + 1), sums);
      } else if (!is_deep && faces.have_a_wall_through(cell)) {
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
    while (row < complete.size() && complete.cell(row).block() == own) {
      if (complete.cell(row).kind() == CacheCell::Kind::kOdds) {
        row = settle_odds(complete, row, settled);
      } else {
        block.add(complete.cell(row), complete.sums(row));
        ++row;
      }
    }
    settle_block(std::move(block), settled);
  }
  settled.compact();
  return settled;
}

}  // namespace ferry
