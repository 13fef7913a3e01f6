#pragma once

#include <span>
#include <vector>

#include "base/math/lanes.h"

namespace ferry {

// A density over the unit square that is constant in each cell of a grid. It follows the cells'
// weights, but is nowhere zero. It is sampled by inversion, which keeps the strata of `u`.
class GridDistribution {
 public:
  GridDistribution() = default;
  // Row by row.
  GridDistribution(std::span<const double> weights, uint32_t columns, uint32_t rows);

  WideVec2 sample(WideVec2 u) const;
  Floats density(WideVec2 point) const;

  size_t resident_bytes() const;

 private:
  std::span<const float> row_integral(uint32_t row) const {
    return std::span(row_integrals_).subspan(size_t{row} * (columns_ + 1), columns_ + 1);
  }

  uint32_t columns_ = 0;
  // Each integral rises strictly, from zero to one.
  std::vector<float> integral_over_rows_;
  std::vector<float> row_integrals_;
  // For each integral in that order, the steps at evenly spaced values, so that a search touches
  // few cache lines (Chen and Asau 1974).
  std::vector<uint16_t> guides_;
};

}  // namespace ferry
