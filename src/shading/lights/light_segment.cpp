#include "shading/lights/light_segment.h"

#include "base/math/elementary.h"

namespace ferry {
namespace {

constexpr double kRightAngle = std::numbers::pi / 2;
// An emitter counts as a point from this many of its radii away.
constexpr double kRadiiToPoint = 100;

}  // namespace

EquiangularDistances::EquiangularDistances(const LightSegment& segment,
                                           const EmitterOutline& emitter) {
  const Vec3d direction = to_double(segment.direction);
  const Vec3d to_center = to_double(emitter.center) - to_double(segment.origin);
  nearest_ = dot(to_center, direction);
  const Vec3d to_nearest = direction * nearest_ - to_center;
  // The last term is the rounding of a position, within which no point can be placed.
  gap_ = std::sqrt(length_squared(to_nearest) + square(emitter.radius / 2.0) +
                   0x1p-46 * length_squared(to_center)) +
         1e-30;
  first_ = elementary::atan2(-nearest_, gap_);
  last_ = elementary::atan2(segment.length - nearest_, gap_);
  from_ = 0;
  to_ = segment.length;
  if (emitter.angle <= kRightAngle && gap_ > kRadiiToPoint * emitter.radius)
    clip_to_cone(to_nearest / gap_, direction, emitter);
}

// The cosine from the cone's axis is `peak` times that of the angle from `middle`.
void EquiangularDistances::clip_to_cone(Vec3d to_nearest, Vec3d direction,
                                        const EmitterOutline& emitter) {
  const double across = dot(to_double(emitter.axis), to_nearest);
  const double along = dot(to_double(emitter.axis), direction);
  const double peak = std::sqrt(square(across) + square(along));
  const double edge = elementary::cos(double{emitter.angle});
  const double half_width = peak > edge ? elementary::acos(edge / peak) : 0;
  const double middle = elementary::atan2(along, across);
  if (middle - half_width > first_) {
    first_ = min(middle - half_width, last_);
    from_ = sample(0);
  }
  if (middle + half_width < last_) {
    last_ = max(middle + half_width, first_);
    to_ = nearest_ + gap_ * elementary::tan(last_);
  }
}

double EquiangularDistances::sample(double u) const {
  return min(max(nearest_ + gap_ * elementary::tan(first_ + u * (last_ - first_)), from_), to_);
}

double EquiangularDistances::pdf(double distance) const {
  if (empty() || distance < from_ || distance > to_) return 0;
  return gap_ / ((last_ - first_) * (square(gap_) + square(distance - nearest_)));
}

}  // namespace ferry
