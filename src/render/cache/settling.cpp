#include "render/cache/settling.h"

#include <algorithm>

#include "render/cache/light_odds.h"

namespace ferry {
namespace {

// A pixel sees many cells of surfaces, and their errors cancel. It sees only a few deep ones.
constexpr uint32_t kLeastDeepPaths = 64;
// A wall matters if one of its sides is this many times as bright as the other.
constexpr double kContrastOfAWall = 4;
// Many paths find little light even in a bright place, so a few prove nothing. The dark side is
// judged as if so many paths of the bright side were among its own.
constexpr double kDoubt = 2;
// A cube may have too little of a wall for any path to have hit it. So a face is taken to go on for
// this many cubes.
constexpr int kReachOfAFace = 2;

double total_of(std::span<const Sum> sums, uint32_t first) {
  return static_cast<double>(sums[first] + sums[first + 1] + sums[first + 2]);
}

// What some paths have found.
struct Finding {
  Finding() = default;
  explicit Finding(std::span<const Sum> sums)
      : paths(static_cast<double>(sums[CellLayout::kCount])),
        weight(total_of(sums, CellLayout::kWeight)),
        light(total_of(sums, CellLayout::kLight)) {}

  void add(const Finding& other) {
    paths += other.paths;
    weight += other.weight;
    light += other.light;
  }
  // Whether it is the dark side of a wall that matters, and the other is the bright side.
  bool is_far_darker(const Finding& other) const {
    if (paths == 0 || other.weight == 0) return false;
    const double bright = other.light / other.weight;
    const double doubt = weight * kDoubt / paths;
    return (light + doubt * bright) * kContrastOfAWall < (weight + doubt) * bright;
  }

  double paths = 0;
  double weight = 0;
  double light = 0;
};

// The matte surfaces in one block, which show where its thin walls are.
class Faces {
 public:
  explicit Faces(const CellSums& block) {
    for (size_t row = 0; row < block.size(); ++row) {
      if (block.cell(row).kind() == CacheCell::Kind::kMatte)
        faces_.push_back({block.cell(row), Finding(block.sums(row))});
    }
    for (const Face& face : faces_) whole_[face.cell.facing()].add(face.finding);
  }

  // Whether two faces that lie back to back run through the cell's cube, of which one is far the
  // brighter, and the cell is neither. A matte cell's own light has no say: to bar the cells that
  // happen to be dark would brighten the frame.
  bool have_a_wall_through(CacheCell cell) const {
    if (cell.kind() == CacheCell::Kind::kDeep) return false;
    std::array<Finding, 64> near;
    for (const Face& face : faces_) {
      if (face.runs_through(cell)) near[face.cell.facing()].add(face.finding);
    }
    for (uint32_t bright = 0; bright < near.size(); ++bright) {
      const uint32_t dark = CacheCell::opposite(bright);
      const bool is_own = cell.facing() == bright || cell.facing() == dark;
      if (is_own && cell.kind() == CacheCell::Kind::kMatte) continue;
      if (near[dark].is_far_darker(near[bright])) return true;
      // A cell of a higher rank has few paths about it, and would spread a leak far.
      if (cell.rank() > 0 && near[dark].paths + near[bright].paths > 0 &&
          whole_[dark].is_far_darker(whole_[bright]))
        return true;
    }
    return false;
  }

 private:
  struct Face {
    bool runs_through(CacheCell other) const {
      for (int axis = 0; axis < 3; ++axis) {
        const int margin = (cell.facing() >> 2 * axis & 3) == 0 ? kReachOfAFace : 0;
        const int offset = cell.offset(axis) - other.offset(axis);
        if (offset < -margin || offset >= (1 << other.rank()) + margin) return false;
      }
      return true;
    }

    CacheCell cell;
    Finding finding;
  };

  std::vector<Face> faces_;
  std::array<Finding, 64> whole_;  // For each facing.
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
  for (int rank = 0; rank < CacheCell::kRanks; ++rank) {
    CellSums left(cells.sums_per_cell());
    for (size_t row = 0; row < cells.size(); ++row) {
      const CacheCell cell = cells.cell(row);
      const std::span<const Sum> sums = cells.sums(row);
      const bool is_deep = cell.kind() == CacheCell::Kind::kDeep;
      if (sums[CellLayout::kCount] < (is_deep ? kLeastDeepPaths : CellLayout::kLeastPaths)) {
        if (rank + 1 < CacheCell::kRanks) left.add(cell.at_rank(rank + 1), sums);
      } else if (faces.have_a_wall_through(cell)) {
        std::vector<Sum> barred(sums.begin(), sums.end());
        barred[CellLayout::kCount] += kBarredMark;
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
    const uint32_t own = complete.cell(row).place();
    while (row < complete.size() && complete.cell(row).place() == own) {
      const CacheCell cell = complete.cell(row);
      if (cell.kind() == CacheCell::Kind::kOdds) {
        row = settle_odds(complete, row, settled);
        continue;
      }
      const std::span<const Sum> sums = complete.sums(row++);
      if (cell.kind() != CacheCell::Kind::kPatch) {
        block.add(cell, sums);
      } else if (sums[CellLayout::kCount] >= CellLayout::kLeastPaths) {
        settled.add(cell, sums);
      }
    }
    settle_block(std::move(block), settled);
  }
  settled.compact();
  return settled;
}

}  // namespace ferry
