#include "shading/lights/grid_distribution.h"

#include <numeric>

#include "base/bytes.h"
#include "base/error.h"

namespace ferry {
namespace {

// The share of the probability that is spread evenly, so that float can tell every step apart.
constexpr double kEvenShare = 0x1p-10;
constexpr size_t kMaxSteps = 4096;
constexpr uint32_t kSlices = 32;
constexpr size_t kGuideSize = kSlices + 1;

// Returns the sum of the weights.
double append_integral(std::span<const double> weights, std::vector<float>& integral) {
  FERRY_ASSERT(!weights.empty() && weights.size() <= kMaxSteps);
  const double total = std::accumulate(weights.begin(), weights.end(), 0.0);
  double sum = 0;
  for (size_t i = 0; i < weights.size(); sum += weights[i++]) {
    const double even = static_cast<double>(i) / static_cast<double>(weights.size());
    integral.push_back(static_cast<float>(total > 0 ? mix(sum / total, even, kEvenShare) : even));
  }
  integral.push_back(1);
  return total;
}

struct Step {
  uint32_t index;
  float position;  // In [0, 1].
};

// The last step that starts at or before `u`, among `count` from `index` on.
uint32_t find_step(std::span<const float> integral, float u, uint32_t index, uint32_t count) {
  for (; count > 1; count -= count / 2) index += integral[index + count / 2] <= u ? count / 2 : 0;
  return index;
}

void append_guide(std::span<const float> integral, std::vector<uint16_t>& guides) {
  for (uint32_t slice = 0; slice <= kSlices; ++slice) {
    const float u = static_cast<float>(slice) / kSlices;
    guides.push_back(static_cast<uint16_t>(find_step(integral, u, 0, integral.size() - 1)));
  }
}

Step invert(std::span<const float> integral, const uint16_t* guide, float u) {
  const auto steps = static_cast<uint32_t>(integral.size() - 1);
  const uint32_t slice = min(static_cast<uint32_t>(u * kSlices), kSlices - 1);
  const uint32_t index = find_step(integral, u, guide[slice], guide[slice + 1] - guide[slice] + 1);
  const float within = (u - integral[index]) / (integral[index + 1] - integral[index]);
  return {index, (static_cast<float>(index) + within) / static_cast<float>(steps)};
}

uint32_t step_at(std::span<const float> integral, float position) {
  const auto steps = static_cast<float>(integral.size() - 1);
  return static_cast<uint32_t>(clamp(position * steps, 0.0f, steps - 1));
}

float slope(std::span<const float> integral, uint32_t step) {
  return (integral[step + 1] - integral[step]) * static_cast<float>(integral.size() - 1);
}

}  // namespace

GridDistribution::GridDistribution(std::span<const double> weights, uint32_t columns, uint32_t rows)
    : columns_(columns) {
  FERRY_ASSERT(weights.size() == size_t{columns} * rows);
  row_integrals_.reserve(size_t{columns + 1} * rows);
  std::vector<double> row_weights(rows);
  for (size_t row = 0; row < rows; ++row) {
    row_weights[row] = append_integral(weights.subspan(row * columns, columns), row_integrals_);
  }
  append_integral(row_weights, integral_over_rows_);

  guides_.reserve(kGuideSize * (rows + 1));
  append_guide(integral_over_rows_, guides_);
  for (uint32_t row = 0; row < rows; ++row) append_guide(row_integral(row), guides_);
}

Vec2f GridDistribution::sample(Vec2f u) const {
  const Step row = invert(integral_over_rows_, guides_.data(), u.y);
  const uint16_t* guide = &guides_[kGuideSize * (row.index + 1)];
  return {invert(row_integral(row.index), guide, u.x).position, row.position};
}

float GridDistribution::density(Vec2f point) const {
  const uint32_t row = step_at(integral_over_rows_, point.y);
  const std::span<const float> along_row = row_integral(row);
  return slope(integral_over_rows_, row) * slope(along_row, step_at(along_row, point.x));
}

size_t GridDistribution::resident_bytes() const {
  return allocated_bytes(integral_over_rows_, row_integrals_, guides_);
}

}  // namespace ferry
