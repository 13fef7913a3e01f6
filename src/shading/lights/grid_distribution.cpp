#include "shading/lights/grid_distribution.h"

#include <numeric>

#include "base/bytes.h"
#include "base/error.h"

namespace ferry {
namespace {

// The share of the probability that is spread evenly, so that float can tell every step apart.
constexpr double kEvenShare = 0x1p-10;
constexpr size_t kMaxSteps = 4096;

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

Step invert(std::span<const float> integral, float u) {
  const auto steps = static_cast<uint32_t>(integral.size() - 1);
  uint32_t index = 0;
  for (uint32_t left = steps; left > 1; left -= left / 2) {
    index += integral[index + left / 2] <= u ? left / 2 : 0;
  }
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
}

Vec2f GridDistribution::sample(Vec2f u) const {
  const Step row = invert(integral_over_rows_, u.y);
  return {invert(row_integral(row.index), u.x).position, row.position};
}

float GridDistribution::density(Vec2f point) const {
  const uint32_t row = step_at(integral_over_rows_, point.y);
  const std::span<const float> along_row = row_integral(row);
  return slope(integral_over_rows_, row) * slope(along_row, step_at(along_row, point.x));
}

size_t GridDistribution::resident_bytes() const {
  return allocated_bytes(integral_over_rows_, row_integrals_);
}

}  // namespace ferry
