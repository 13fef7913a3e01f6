#pragma once

#include "import/curves/curves.h"

namespace ferry {

// One of some curves, as a function of a span's number and a parameter from 0 to 1 within that.
class Spline {
 public:
  // Starts at the first curve.
  explicit Spline(const Curves& curves) : curves_(&curves) {}

  Spline next() const;
  // How many values of that rate the curves before this one have.
  size_t values_before(Curves::Rate rate) const;

  int64_t spans() const;
  // A periodic Bezier curve that has the points of an open one ends at its last point.
  bool is_closed() const {
    return is_periodic() && (curves_->basis != Curves::Basis::kBezier || size() % 3 != 1);
  }

  Vec3d position(const Curves::Key& key, int64_t span, double t) const {
    return blend<Vec3d>(span, t, [&](size_t i) { return to_double(key.points[i]); });
  }

  template <typename T>
  T value(const Curves::Values<T>& given, int64_t span, double t, T fallback) const {
    using enum Curves::Rate;
    const std::vector<T>& values = given.values;
    if (values.empty()) return fallback;
    if (given.rate == kVertex) return blend<T>(span, t, [&](size_t i) { return values[i]; });
    const T* own = &values[values_before(given.rate)];
    if (given.rate != kVarying) return *own;
    return mix(own[span], own[(span + 1) % span_ends()], to_float(t));
  }

 private:
  uint32_t size() const { return curves_->counts[index_]; }
  bool is_periodic() const { return curves_->ends == Curves::Ends::kPeriodic; }
  int64_t span_ends() const { return spans() + (is_periodic() ? 0 : 1); }
  // The first of the four points that shape a span, and the weights of all four.
  std::pair<int64_t, std::array<double, 4>> weights(int64_t span, double t) const;

  template <typename T, typename ValueAt>
  T blend(int64_t span, double t, const ValueAt& value_at) const {
    using Weight = std::conditional_t<std::is_same_v<T, Vec3d>, double, float>;
    const auto [first, weight] = weights(span, t);
    T sum{};
    for (int64_t i = 0; i < 4; ++i) {
      if (weight[i] == 0) continue;
      sum = sum + value_at(first_point_ + (first + i) % size()) * static_cast<Weight>(weight[i]);
    }
    return sum;
  }

  const Curves* curves_;
  size_t index_ = 0;
  size_t first_point_ = 0;
  size_t first_span_end_ = 0;
};

}  // namespace ferry
