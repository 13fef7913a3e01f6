#include "shading/camera/pixel_filter.h"

#include "base/math/elementary.h"

namespace ferry {
namespace {

// At x times the radius.
double profile(PixelFilter::Shape shape, double x) {
  if (shape == PixelFilter::Shape::kBox) return 1;
  if (shape == PixelFilter::Shape::kTriangle) return 1 - x;
  // Lowered so that it reaches zero at the radius, as pbrt's is.
  const auto bell = [](double at) { return elementary::exp(-square(3 * at) / 2); };
  return bell(x) - bell(1);
}

}  // namespace

PixelFilterSampler::PixelFilterSampler(const PixelFilter& filter)
    : radius_(static_cast<float>(filter.radius)) {
  for (int step = 0; step < kSteps; ++step) {
    const double height = profile(filter.shape, (step + 0.5) / kSteps);
    integral_[step + 1] = integral_[step] + static_cast<float>(height);
  }
  const float total = integral_.back();
  for (float& share : integral_) share /= total;
}

std::array<float, 3> PixelFilterSampler::step_of(float share) const {
  int step = -1;
  for (int first = 0; first < kSteps; first += kLaneCount) {
    step += std::popcount((Floats(_mm256_loadu_ps(&integral_[first])) <= share).bits());
  }
  return {static_cast<float>(step), integral_[step], integral_[step + 1]};
}

std::array<Floats, 3> PixelFilterSampler::step_of(Floats share) const {
  Words step = 0;
  // A lane that is true holds minus one.
  for (int i = 1; i < kSteps; ++i) step = step - bits_of(Floats((integral_[i] <= share).native()));
  return {to_float(step), gather([&](int lane) { return integral_[step[lane]]; }),
          gather([&](int lane) { return integral_[step[lane] + 1]; })};
}

}  // namespace ferry
