#include "geometry/curves/segment.h"

namespace ferry {
namespace {

using Part = CurveHit::Part;

// Of a t^2 + 2 b t + c. One that does not exist is infinite or not a number.
std::array<double, 2> roots(double a, double b, double c) {
  const double q = -(b + copysign(sqrt(b * b - a * c), b));
  return {q / a, c / q};
}

// Everything is measured from the segment's start, and the ray from where it passes nearest to
// that. So a ray from far away loses no precision.
class Meeting {
 public:
  Meeting(const CurveSegment& segment, const Ray& ray)
      : segment_(segment),
        axis_(segment.points[2] - segment.points[1]),
        direction_(to_double(ray.direction)),
        per_length_(direction_ / length_squared(direction_)),
        start_(ray.start() - segment.points[1]),
        skipped_(-dot(start_, per_length_)),
        origin_(start_ + direction_ * skipped_) {}

  void meet_round(bool from_outside_only) {
    const auto counts = [&](Vec3d normal) {
      return !from_outside_only || dot(normal, direction_) < 0;
    };
    const Vec3d gradient = axis_ / length_squared(axis_);
    const double along = dot(origin_, gradient);
    const double rate = dot(direction_, gradient);
    const Vec3d off = origin_ - axis_ * along;
    const Vec3d drift = direction_ - axis_ * rate;
    const double flare = segment_.radii[2] - segment_.radii[1];
    const double radius = radius_at(along);
    for (const double t :
         roots(length_squared(drift) - square(flare * rate),
               dot(off, drift) - radius * flare * rate, length_squared(off) - square(radius))) {
      const double there = along + rate * t;
      if (!(there >= 0 && there <= 1 && is_nearer(t))) continue;
      const Vec3d normal = off + drift * t - gradient * (flare * radius_at(there));
      if (counts(normal) && !is_in_neighbour(0, at(t)) && !is_in_neighbour(1, at(t) - axis_))
        take(t, there, normal, Part::kSide);
    }
    // At a joint, an end shows only where a tapering neighbour leaves its rim bare.
    for (const int end : {0, 1}) {
      const double t = (end - along) / rate;
      const Vec3d out = off + drift * t;
      if (!(length_squared(out) <= square(segment_.radii[1 + end]) && is_nearer(t))) continue;
      if (has_neighbour(end) && (dot(out, neighbour(end)) <= 0 || is_in_neighbour(end, out)))
        continue;
      if (const Vec3d normal = axis_ * (2.0 * end - 1); counts(normal))
        take(t, end, normal, Part::kEnd);
    }
    if (!segment_.has_after) return;
    const double spare = square(segment_.radii[2]) - length_squared(origin_ - as_seen(axis_));
    if (!(spare > 0)) return;
    const double half_chord = sqrt(spare * length_squared(per_length_));
    for (const double step : {-half_chord, half_chord}) {
      const double t = dot(axis_, per_length_) + step;
      const Vec3d out = at(t) - axis_;
      if (is_nearer(t) && dot(out, axis_) >= 0 && dot(out, neighbour(1)) <= 0 && counts(out))
        take(t, 1, out, Part::kJoint);
    }
  }

  void meet_flat() {
    const Vec3d axis = as_seen(axis_);
    double along = dot(origin_, axis) / length_squared(axis);
    if (along > 1 && segment_.has_after && dot(origin_ - axis, neighbour(1)) < 0) along = 1;
    if (!(along >= 0 && along <= 1 &&
          length_squared(origin_ - axis * along) <= square(radius_at(along))))
      return;
    // From further out than this, a ray that the strip reflects cannot meet it again.
    const double reach = 2 * square(max(segment_.radii[1], segment_.radii[2]));
    if (length_squared(cross(start_, axis_)) <= reach * length_squared(axis_)) return;
    if (const double t = along * dot(axis_, per_length_); is_nearer(t))
      take(t, along, cross(axis_, cross(axis_, direction_)), Part::kSide);
  }

  // It is a bilinear patch.
  void meet_ribbon() {
    const Vec3d first = segment_.across[0] * segment_.radii[1];
    const Vec3d change = segment_.across[1] * segment_.radii[2] - first;
    const Vec3d axis = as_seen(axis_);
    const auto area = [&](Vec3d a, Vec3d b) { return dot(direction_, cross(a, b)); };
    for (const double along :
         roots(-area(axis, change), (area(origin_, change) - area(axis, first)) / 2,
               area(origin_, first))) {
      const Vec3d half = first + change * along;
      const Vec3d seen = as_seen(half);
      const Vec3d off = origin_ - axis * along;
      if (!(along >= 0 && along <= 1 && length_squared(off) < length_squared(seen))) continue;
      const double side = dot(off, seen) / length_squared(seen);
      if (const double t = dot(axis_ * along + half * side, per_length_); is_nearer(t))
        take(t, along, cross(half, axis_ + change * side), Part::kSide);
    }
  }

  std::optional<CurveHit> hit;

 private:
  Vec3d at(double t) const { return origin_ + direction_ * t; }
  Vec3d as_seen(Vec3d v) const { return v - direction_ * dot(v, per_length_); }
  double radius_at(double along) const {
    return segment_.radii[1] + (segment_.radii[2] - segment_.radii[1]) * along;
  }

  bool has_neighbour(int end) const { return end == 0 ? segment_.has_before : segment_.has_after; }
  // From that end to the neighbour's other end.
  Vec3d neighbour(size_t end) const { return segment_.points[3 * end] - segment_.points[1 + end]; }
  bool is_in_neighbour(int end, Vec3d from_end) const {
    if (!has_neighbour(end)) return false;
    const Vec3d axis = neighbour(end);
    const double reach = dot(from_end, axis);
    if (reach <= 0 || reach >= length_squared(axis)) return false;
    const double along = reach / length_squared(axis);
    return length_squared(from_end - axis * along) <
           square(mix(segment_.radii[1 + end], segment_.radii[end == 0 ? 0 : 3], along));
  }

  bool is_nearer(double t) const {
    return skipped_ + t > 0 && (!hit || skipped_ + t < hit->distance);
  }
  void take(double t, double along, Vec3d normal, Part part) {
    hit = {skipped_ + t, along, at(t), normal, part};
  }

  const CurveSegment& segment_;
  const Vec3d axis_;
  const Vec3d direction_;
  const Vec3d per_length_;  // Its product with a step is that step's distance along the ray.
  const Vec3d start_;
  const double skipped_;
  const Vec3d origin_;
};

}  // namespace

[[gnu::flatten]] std::optional<CurveHit> meet(const CurveSegment& segment, const Ray& ray,
                                              bool leaves_fibre) {
  Meeting meeting(segment, ray);
  switch (segment.form) {
    case CurveForm::kRound: meeting.meet_round(leaves_fibre); break;
    case CurveForm::kFlat: meeting.meet_flat(); break;
    case CurveForm::kRibbon: meeting.meet_ribbon(); break;
  }
  return meeting.hit;
}

}  // namespace ferry
