#include "shading/lights/grid_distribution.h"

#include <algorithm>
#include <numeric>

#include "base/bytes.h"
#include "base/error.h"

namespace ferry {
namespace {

// The share of the probability that is spread evenly, so that float can tell every step apart.
constexpr double kEvenShare = 0x1p-10;
constexpr size_t kMaxSteps = 4096;
constexpr uint32_t kSlices = 32;
constexpr uint32_t kGuideSize = kSlices + 1;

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

void append_guide(std::span<const float> integral, std::vector<uint16_t>& guides) {
  for (uint32_t slice = 0; slice <= kSlices; ++slice) {
    const float u = static_cast<float>(slice) / kSlices;
    const auto beyond = std::upper_bound(integral.begin(), integral.end() - 1, u);
    guides.push_back(static_cast<uint16_t>(beyond - integral.begin() - 1));
  }
}

// One integral for each lane, from among several of equal length that lie end to end.
class Integrals {
 public:
  struct Steps {
    Words index;
    Floats position;  // In [0, 1].
  };

  Integrals(const std::vector<float>& all, size_t steps, Words which)
      : all_(all.data()),
        steps_(static_cast<uint32_t>(steps)),
        which_(which),
        start_(which * (steps_ + 1)) {}

  // The lanes search in step, so that they wait for memory together.
  Steps invert(const uint16_t* guides, Floats u) const {
    const Words slice = which_ * kGuideSize + min(whole_part(u * kSlices), kSlices - 1);
    Words index = gather([&](int lane) { return guides[slice[lane]]; });
    Words count = gather([&](int lane) { return guides[slice[lane] + 1]; }) - index + 1;
    while (any(1 < count)) {
      const Words half = count >> 1;
      index = select(at(index + half) <= u, index + half, index);
      count = count - half;
    }
    const Floats low = at(index);
    return {index, (to_float(index) + (u - low) / (at(index + 1) - low)) / to_float(steps_)};
  }

  Words step_at(Floats position) const {
    return whole_part(clamp(position * to_float(steps_), 0, to_float(steps_ - 1)));
  }
  Floats slope(Words step) const { return (at(step + 1) - at(step)) * to_float(steps_); }

 private:
  Floats at(Words index) const {
    const Words place = start_ + index;
    return gather([&](int lane) { return all_[place[lane]]; });
  }

  const float* all_;
  uint32_t steps_;
  Words which_;
  Words start_;
};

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

  guides_.reserve(size_t{kGuideSize} * (rows + 1));
  append_guide(integral_over_rows_, guides_);
  for (uint32_t row = 0; row < rows; ++row) append_guide(row_integral(row), guides_);
}

[[gnu::flatten]] WideVec2 GridDistribution::sample(WideVec2 u) const {
  const Integrals over_rows(integral_over_rows_, integral_over_rows_.size() - 1, 0);
  const Integrals::Steps row = over_rows.invert(guides_.data(), u.y);
  const Integrals along_row(row_integrals_, columns_, row.index);
  return {along_row.invert(&guides_[kGuideSize], u.x).position, row.position};
}

[[gnu::flatten]] Floats GridDistribution::density(WideVec2 point) const {
  const Integrals over_rows(integral_over_rows_, integral_over_rows_.size() - 1, 0);
  const Words row = over_rows.step_at(point.y);
  const Integrals along_row(row_integrals_, columns_, row);
  return over_rows.slope(row) * along_row.slope(along_row.step_at(point.x));
}

size_t GridDistribution::resident_bytes() const {
  return allocated_bytes(integral_over_rows_, row_integrals_, guides_);
}

}  // namespace ferry
