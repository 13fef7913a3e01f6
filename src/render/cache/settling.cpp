#include "render/cache/settling.h"

#include <algorithm>

#include "render/cache/light_odds.h"

namespace ferry {
namespace {

// A pixel sees many cells of surfaces, and their errors cancel. It sees only a few deep ones.
constexpr uint32_t kLeastDeepPaths = 64;
// A wall matters if one of its sides is this many times as bright as the other.
constexpr double kContrastOfAWall = 4;
// Many paths find little light even in a bright place, so a few prove nothing unless they are
// black. The dark side is judged as if so many paths of the bright side were among its own.
constexpr double kDoubt = 2;
// A cube may have too little of a wall for any path to have hit it. So a face is taken to go on for
// this many cubes.
constexpr int kReachOfAFace = 2;

// A surface is black if so many paths find this many times less light than others near it.
constexpr double kLeastBlackPaths = 4;
constexpr double kContrastOfBlack = 1000;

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
  // Adds so many paths, of its own usual weight, that are as bright as the other's.
  void add_like(const Finding& other, double count) {
    const double more = weight * count / paths;
    weight += more;
    light += more * other.light / other.weight;
  }
  bool is_darker(const Finding& other, double times) const {
    return light * times * other.weight < other.light * weight;
  }
  bool is_black_beside(const Finding& other) const {
    return paths >= kLeastBlackPaths && is_darker(other, kContrastOfBlack);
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
  // brighter, and the cell is neither.
  bool have_a_wall_through(CacheCell cell) const {
    std::array<Finding, 64> by_facing;
    for (const Face& face : faces_) {
      const uint32_t facing = face.cell.facing();
      if (face.is_near(cell, [&](int axis) { return (facing >> 2 * axis & 3) == 0; }))
        by_facing[facing].add(face.finding);
    }
    for (uint32_t bright = 0; bright < by_facing.size(); ++bright) {
      const uint32_t dark = CacheCell::opposite(bright);
      const bool is_own = cell.facing() == bright || cell.facing() == dark;
      if ((is_own && cell.kind() == CacheCell::Kind::kMatte) || by_facing[dark].paths == 0)
        continue;
      const Finding& lit = by_facing[bright];
      // One black path is common anywhere, but not if the whole block agrees with it.
      if (by_facing[dark].is_black_beside(lit) || whole_[dark].is_darker(lit, kContrastOfBlack))
        return true;
      Finding doubted = by_facing[dark];
      if (lit.weight > 0) doubted.add_like(lit, kDoubt);
      if (doubted.is_darker(lit, kContrastOfAWall)) return true;
    }
    return false;
  }

  // Whether the cell's own surface is all but black to one side, within its cube or just beyond.
  // That shows a wall which no path has hit.
  bool go_black_beside(CacheCell cell) const {
    if (cell.kind() != CacheCell::Kind::kMatte) return false;
    // To judge by the cell's own light would bar the lucky cells and keep the others, and so
    // darken.
    Finding around;
    for (const Face& face : faces_) {
      if (face.cell.facing() == cell.facing() && face.cell.key() != cell.key())
        around.add(face.finding);
    }
    const auto begin_black = [&](const auto& slabs) {
      Finding all;
      return std::ranges::any_of(slabs, [&](const Finding& slab) {
        all.add(slab);
        return all.is_black_beside(around);
      });
    };
    for (int axis = 0; axis < 3; ++axis) {
      std::array<Finding, 1 << (CacheCell::kRanks - 1)> slabs;
      for (const Face& face : faces_) {
        if (face.cell.facing() == cell.facing() &&
            face.is_near(cell, [&](int other) { return other == axis; }))
          slabs[face.cell.offset(axis)].add(face.finding);
      }
      if (begin_black(slabs)) return true;
      std::ranges::reverse(slabs);
      if (begin_black(slabs)) return true;
    }
    return false;
  }

 private:
  struct Face {
    // Whether it lies in the other cell's cube, once that is stretched along some axes.
    bool is_near(CacheCell other, auto is_stretched) const {
      for (int axis = 0; axis < 3; ++axis) {
        const int margin = is_stretched(axis) ? kReachOfAFace : 0;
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
  std::vector<Sum> barred(cells.sums_per_cell());
  for (int rank = 0; rank < CacheCell::kRanks; ++rank) {
    CellSums left(cells.sums_per_cell());
    for (size_t row = 0; row < cells.size(); ++row) {
      const CacheCell cell = cells.cell(row);
      const std::span<const Sum> sums = cells.sums(row);
      const bool is_deep = cell.kind() == CacheCell::Kind::kDeep;
      if (sums[CellLayout::kCount] < (is_deep ? kLeastDeepPaths : CellLayout::kLeastPaths)) {
        if (rank + 1 < CacheCell::kRanks) left.add(cell.at_rank(rank + 1), sums);
      } else if (!is_deep && (faces.have_a_wall_through(cell) || faces.go_black_beside(cell))) {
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
