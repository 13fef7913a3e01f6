#pragma once

#include <array>
#include <vector>

#include "base/math/vector.h"

namespace ferry::harbor {

// A square of the city's grid. Columns run east along x, and rows south along z. The shore is at
// z = 0, with the town to the north of it, in the negative rows.
struct Cell {
  int column;
  int row;

  // Sides 0 to 3 are south, east, north and west.
  Cell neighbour(int side) const {
    return side % 2 ? Cell{column + 2 - side, row} : Cell{column, row + 1 - side};
  }
  friend bool operator==(Cell, Cell) = default;
};

enum class Use : uint8_t {
  kHouses,
  kChurch,
  kPark,
  kWarehouses,
  kQuay,
  kTerminal,
  kMarket,
  kBerth,
  kAnchorage,
};

// Cells, ends excluded.
struct District {
  Cell first;
  Cell end;

  int columns() const { return end.column - first.column; }
  int rows() const { return end.row - first.row; }
  bool contains(Cell cell) const {
    return cell.column >= first.column && cell.column < end.column && cell.row >= first.row &&
           cell.row < end.row;
  }
};

// What stands where. The old port lies about the origin at every size, and a bigger city has more
// town and more sea around it.
class CityPlan {
 public:
  static constexpr float kCellSide = 48;
  static constexpr float kQuayLevel = 2;  // Above the water, which is at y = 0.
  static constexpr int kMinSide = 6;

  // `side` is even, and kMinSide or more.
  CityPlan(int side, uint64_t seed);

  uint64_t seed() const { return seed_; }
  uint64_t seed_of(Cell cell) const;
  const District& limits() const { return limits_; }
  const District& market() const { return market_; }
  float width() const { return limits_.columns() * kCellSide; }
  float town_depth() const { return -limits_.first.row * kCellSide; }
  Vec3f center() const;

  // All the cells along a Hilbert curve: each is next to the one before.
  std::vector<Cell> cells() const;
  Use use_of(Cell cell) const;

  // The north-west corner, at y = 0. In the town it is off the grid, so that streets wander.
  Vec3f corner(Cell cell) const;
  // The four corners, counter-clockwise from above, starting in the south-west.
  std::array<Vec3f, 4> outline(Cell cell) const;
  // The point of the land, or of the sea bed, that is above or below `point`.
  Vec3f on_ground(Vec3f point) const;

 private:
  uint64_t seed_;
  District limits_;
  District market_;
};

}  // namespace ferry::harbor
