#pragma once

#include "render/cache/cell_sums.h"

namespace ferry {

// It is added to the count of a barred cell.
inline constexpr Sum kBarredMark = Sum{1} << 32;

// Takes all the complete cells of some places, and returns those in which paths may end. Each block
// is settled by itself, so the places may be divided in any way.
//
// A cell with too few paths gives them to the cell of the next rank. So each cell is trained by
// just those paths that will end in it, and the frame keeps its light. A cell that a thin wall runs
// through would carry light to the dark side. It is *barred*: it stays, with a mark,
// and paths go on from there. The bins of a cell of odds become one row, whose light is their bits.
CellSums settle_cells(CellSums complete);

}  // namespace ferry
