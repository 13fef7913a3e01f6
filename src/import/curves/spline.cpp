#include "import/curves/spline.h"

namespace ferry {
namespace {

using enum Curves::Basis;

std::array<double, 4> basis_at(Curves::Basis basis, double t) {
  const double s = 1 - t;
  if (basis == kLinear) return {s, t, 0, 0};
  if (basis == kBezier) return {s * s * s, 3 * s * s * t, 3 * s * t * t, t * t * t};
  if (basis == kBspline) {
    return {s * s * s / 6, 2.0 / 3 - t * t * (1 - t / 2), 2.0 / 3 - s * s * (1 - s / 2),
            t * t * t / 6};
  }
  return {-s * s * t / 2, s * (1 + t - 1.5 * t * t), t * (1 + s - 1.5 * s * s), -s * t * t / 2};
}

// Lines and Bezier curves reach their end points anyway.
bool is_pinned(const Curves& curves) {
  return curves.ends == Curves::Ends::kPinned &&
         (curves.basis == kBspline || curves.basis == kCatmullRom);
}

}  // namespace

Spline Spline::next() const {
  Spline next = *this;
  ++next.index_;
  next.first_point_ += size();
  next.first_span_end_ += span_ends();
  return next;
}

size_t Spline::values_before(Curves::Rate rate) const {
  return std::array<size_t, 4>{0, index_, first_span_end_, first_point_}[static_cast<int>(rate)];
}

int64_t Spline::spans() const {
  const int64_t points = size();
  const int64_t stride = curves_->basis == kBezier ? 3 : 1;
  if (is_closed()) return points < 3 ? 0 : points / stride;
  if (curves_->basis == kLinear || is_pinned(*curves_)) return max<int64_t>(points - 1, 0);
  return points < 4 ? 0 : (points - 4) / stride + 1;
}

// A pinned curve has a phantom point beyond each end, which mirrors the point before that end.
std::pair<int64_t, std::array<double, 4>> Spline::weights(int64_t span, double t) const {
  const auto [a, b, c, d] = basis_at(curves_->basis, t);
  if (!is_pinned(*curves_)) return {curves_->basis == kBezier ? 3 * span : span, {a, b, c, d}};
  std::array weights = {a, b, c, d};
  if (span == 0) weights = {0, weights[1] + 2 * a, weights[2] - a, weights[3]};
  if (span + 1 == spans()) weights = {weights[0], weights[1] - d, weights[2] + 2 * d, 0};
  return {span - 1, weights};
}

}  // namespace ferry
