#include "base/math/hilbert.h"

namespace ferry {
namespace {

struct Cell {
  int column;
  int row;
};

Cell step(Cell from, Cell direction, int count) {
  return {from.column + direction.column * count, from.row + direction.row * count};
}

// Hilbert's curve, on a rectangle of any even sides. It enters at `start`, and leaves at the other
// end of the side that runs `length` cells in the direction `along`.
void walk(Cell start, Cell along, int length, Cell across, int breadth, std::vector<Cell>& cells) {
  const auto even_half = [](int n) { return n > 2 ? (n / 2 + 1) & ~1 : 1; };
  if (breadth == 1 || length == 1) {
    const Cell direction = breadth == 1 ? along : across;
    for (int i = 0; i < length * breadth; ++i) cells.push_back(step(start, direction, i));
  } else if (2 * length > 3 * breadth) {
    const int half = even_half(length);
    walk(start, along, half, across, breadth, cells);
    walk(step(start, along, half), along, length - half, across, breadth, cells);
  } else {
    const int rise = even_half(breadth);
    const Cell far = step(step(start, along, length - 1), across, rise - 1);
    walk(start, across, rise, along, length / 2, cells);
    walk(step(start, across, rise), along, length, across, breadth - rise, cells);
    walk(far, step({}, across, -1), rise, step({}, along, -1), length - length / 2, cells);
  }
}

}  // namespace

std::vector<uint32_t> hilbert_order(uint32_t columns, uint32_t rows) {
  const auto even = [](uint32_t side) { return static_cast<int>(side + side % 2); };
  std::vector<Cell> cells;
  walk({0, 0}, {1, 0}, even(columns), {0, 1}, even(rows), cells);
  std::vector<uint32_t> order;
  for (const Cell cell : cells) {
    const auto column = static_cast<uint32_t>(cell.column);
    const auto row = static_cast<uint32_t>(cell.row);
    if (column < columns && row < rows) order.push_back(row * columns + column);
  }
  return order;
}

}  // namespace ferry
