#pragma once

#include <cstdint>
#include <vector>

namespace ferry {

// The cells of a grid, each as row * columns + column, along a Hilbert curve, so that any run of
// them is a compact patch. If both sides are even, each cell is next to the one before.
std::vector<uint32_t> hilbert_order(uint32_t columns, uint32_t rows);

}  // namespace ferry
