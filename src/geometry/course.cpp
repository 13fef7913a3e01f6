#include "geometry/course.h"

#include <algorithm>
#include <tuple>

#include "base/error.h"

namespace ferry {
namespace {

// As a share of how far the keys go.
constexpr double kCloseEnough = 1e-4;
// A longer turn would be followed as well, but by loose boxes.
constexpr float kMostTurnsOfALeg = 0.26f;
constexpr double kTurn = 2 * std::numbers::pi;

double size_of(const Matrix3d& m) { return max_component(max(max(abs(m.x), abs(m.y)), abs(m.z))); }
double norm(const Matrix3d& m) {
  return std::sqrt(length_squared(m.x) + length_squared(m.y) + length_squared(m.z));
}
double gap(const Matrix3d& a, const Matrix3d& b) {
  return size_of({a.x - b.x, a.y - b.y, a.z - b.z});
}

// The rotation of a polar decomposition, by Newton's scaled iteration. A matrix that mirrors or
// flattens has none.
Matrix3d rotation_in(Matrix3d m) {
  constexpr int kMostSteps = 32;
  for (int step = 0; step < kMostSteps && m.determinant() > 0; ++step) {
    const Matrix3d dual{cross(m.y, m.z), cross(m.z, m.x), cross(m.x, m.y)};
    const double a = std::numbers::sqrt3 / 2 / norm(m);
    const double b = std::numbers::sqrt3 / 2 / norm(dual);
    const Matrix3d next{m.x * a + dual.x * b, m.y * a + dual.y * b, m.z * a + dual.z * b};
    if (gap(next, m) < 1e-12) return next;
    m = next;
  }
  return {};
}

// A quaternion's vector and its scalar, which is not negative. Its length is not one.
std::pair<Vec3d, double> quaternion_of(const Matrix3d& m) {
  const Vec3d skew{m.y.z - m.z.y, m.z.x - m.x.z, m.x.y - m.y.x};
  const double trace = m.x.x + m.y.y + m.z.z;
  if (trace > 0) return {skew, 1 + trace};
  const int longest = max_axis(Vec3d{m.x.x, m.y.y, m.z.z});
  Vec3d unit;
  unit[longest] = skew[longest] < 0 ? -1 : 1;
  return {m * unit + m.transposed_times(unit) + unit * (1 - trace), abs(skew[longest])};
}

struct Tolerance {
  explicit Tolerance(std::span<const Transform> keys) {
    for (const Transform& key : keys) {
      linear = max(linear,
                   gap(key.linear, keys[0].linear) * kCloseEnough + size_of(key.linear) * 0x1p-21);
      shift = max(shift, length(key.translation - keys[0].translation) * kCloseEnough +
                             length(key.translation) * 0x1p-48);
    }
  }
  bool admits(const Transform& a, const Transform& b) const {
    return gap(a.linear, b.linear) <= linear && length(a.translation - b.translation) <= shift;
  }

  double linear = 0;
  double shift = 0;
};

// From the first key to the last. It is nothing if it misses one between.
std::optional<Course::Leg> leg_along(std::span<const Transform> keys, TimeSpan span,
                                     const Tolerance* tolerance) {
  Course::Leg leg{keys[0], PoseChange::between(keys[0], keys.back(), span)};
  const auto follows = [&] {
    for (size_t key = 1; key + 1 < keys.size(); ++key) {
      const Transform reached = leg.change.applied_to(leg.from, time_of_key(key, keys.size()));
      if (!tolerance->admits(reached, keys[key])) return false;
    }
    return leg.change.turns <= kMostTurnsOfALeg;
  };
  if (keys.size() == 2 || (tolerance != nullptr && follows())) return leg;
  const size_t middle = keys.size() / 2;
  leg.change.pass_through(keys[middle].translation - keys[0].translation,
                          time_of_key(middle, keys.size()));
  if (tolerance == nullptr || follows()) return leg;
  return std::nullopt;
}

}  // namespace

PoseChange PoseChange::between(const Transform& from, const Transform& to, TimeSpan span) {
  PoseChange change{.travel = to_float(to.translation - from.translation), .span = span};
  const Matrix3d back = from.linear.inverse();
  if (from.linear == to.linear || !is_finite(back)) return change;
  const Matrix3d rotation = rotation_in(to.linear * back);
  if (const auto [vector, scalar] = quaternion_of(rotation); length(vector) > scalar * 1e-12) {
    change.axis = to_float(normalize(vector));
    change.turns = to_float(elementary::atan2(length(vector), scalar) * 2 / kTurn);
  }
  const Matrix3d stretch = back * rotation.inverse() * to.linear;
  const Matrix3d one;
  if (gap(stretch, one) > 0x1p-22)
    change.growth = to_float(Matrix3d{stretch.x - one.x, stretch.y - one.y, stretch.z - one.z});
  return change;
}

// In the plane of the turn, the way from the chord to the arc is the arm times a complex number.
void PoseChange::pass_through(Vec3d shift, double weight) {
  constexpr double kLongestSwing = 64;  // Beyond so many times the shift, floats would cancel.
  if (turns == 0) return;
  const Vec3d a = to_double(axis);
  const Vec3d chord = to_double(travel);
  const Vec3d bend = cross(a, cross(shift - chord * weight, a));
  const auto [part_sin, part_cos] = elementary::sin_cos_turns(turns * weight / 2);
  const auto [whole_sin, whole_cos] = elementary::sin_cos_turns(turns / 2.0);
  const double real = 2 * (weight * square(whole_sin) - square(part_sin));
  const double imaginary = 2 * (part_sin * part_cos - weight * whole_sin * whole_cos);
  const Vec3d found =
      (bend * real - cross(a, bend) * imaginary) / (square(real) + square(imaginary));
  if (!(length(found) * whole_sin <= kLongestSwing * (length(chord) + length(shift)))) return;
  arm = to_float(found);
  travel = to_float(chord - swing(1.0) * to_double(arm));
}

PoseChange PoseChange::about(Vec3d point, const Matrix3d& from) const {
  PoseChange change = *this;
  change.arm = to_float(to_double(arm) + from * point);
  change.travel += to_float(one_plus(swing(1.0)) * (from * (to_double(growth) * point)));
  return change;
}

Transform PoseChange::applied_to(const Transform& from, double weight) const {
  const Matrix3d turn = swing(weight);
  return {one_plus(turn) * from.linear * one_plus(to_double(growth), weight),
          from.translation + (to_double(travel) * weight + turn * to_double(arm))};
}

double PoseChange::most_growth() const { return norm(to_double(growth)); }

bool PoseChange::is_sound() const {
  return is_finite(growth) && length(axis) < 2 && turns >= 0 && turns <= 0.5f &&
         is_finite(travel) && is_finite(arm) && span.is_sound();
}

// A stretch that is the same every way turns nothing.
double Course::Leg::most_tilt() const {
  const Matrix3d more = from.linear * to_double(change.growth) * from.linear.inverse();
  const double even = (more.x.x + more.y.y + more.z.z) / 3;
  const Matrix3d one;
  const double sine =
      norm({more.x - one.x * even, more.y - one.y * even, more.z - one.z * even}) / (1 + even);
  return change.turns * kTurn + (sine >= 0 && sine < 1 ? elementary::asin(sine) : std::numbers::pi);
}

Course::Course(std::span<const Transform> keys) {
  const size_t given = keys.size() - 1;
  FERRY_ASSERT(may_have(keys.size()));
  start_ = keys[0];
  if (std::ranges::count(keys, start_) == std::ssize(keys)) return;
  const Tolerance tolerance(keys);
  const size_t most = given < kMaxMotionKeys ? given : given / 2;
  for (uint16_t count = 1;; ++count) {
    if (given % count != 0) continue;
    legs_.clear();
    for (uint16_t number = 0; number < count; ++number) {
      const std::optional<Leg> leg =
          leg_along(keys.subspan(given / count * number, given / count + 1), {count, number},
                    count < most ? &tolerance : nullptr);
      if (!leg) break;
      legs_.push_back(*leg);
    }
    if (legs_.size() == count) return;
  }
}

Course Course::drifting(const Transform& start, const Transform& rate) {
  Course course(start);
  if (rate == kNoRate) return course;
  course.drifts_ = true;
  course.legs_ = {{start,
                   {.growth = to_float(start.linear.inverse() * rate.linear),
                    .travel = to_float(rate.translation),
                    .span = {.count = 1}}}};
  return course;
}

Transform Course::rate_at_start() const {
  if (!moves()) return kNoRate;
  const auto& [from, change] = legs_[0];
  const double spans = change.span.count;
  const Vec3d spin = to_double(change.axis) * (change.turns * kTurn);
  const auto pace = [&](Vec3d turned, Vec3d added) {
    return (cross(spin, turned) + added) * spans;
  };
  const Matrix3d& m = from.linear;
  const Matrix3d grown = m * to_double(change.growth);
  return {{pace(m.x, grown.x), pace(m.y, grown.y), pace(m.z, grown.z)},
          pace(to_double(change.arm), to_double(change.travel))};
}

Transform Course::at(double time) const {
  if (!moves()) return start_;
  const double place = clamp(time, 0.0, 1.0) * static_cast<double>(legs_.size());
  const Leg& leg = legs_[min(static_cast<size_t>(place), legs_.size() - 1)];
  return leg.change.applied_to(leg.from, place - leg.change.span.number);
}

// It looks at some times, and allows for how far a point can bend away between two of them.
SweptBox::SweptBox(const Course::Leg& leg, const Box& box, const Extent& extent) {
  const Vec3d middle = (to_double(box.lower) + to_double(box.upper)) / 2.0;
  const Vec3d half = (to_double(box.upper) - to_double(box.lower)) / 2.0;
  const auto half_under = [&](const Matrix3d& m) {
    return Matrix3d{abs(m.x), abs(m.y), abs(m.z)} * half;
  };
  const auto reach_under = [&](const Matrix3d& m) {
    return length(abs(m * middle) + half_under(m));
  };
  const Vec3d arm = to_double(leg.change.arm);
  double radius = 0;  // From the pivot.
  const auto at = [&](double weight) {
    const Transform now = leg.change.applied_to(leg.from, weight);
    const Matrix3d unturned = leg.from.linear * one_plus(to_double(leg.change.growth), weight);
    reach = max(reach, reach_under(now.linear));
    radius = max(radius, length(abs(unturned * middle + arm) + half_under(unturned)));
    if (extent) return extent(now);
    return std::pair(now.point(middle) - half_under(now.linear),
                     now.point(middle) + half_under(now.linear));
  };
  std::tie(lower[0], upper[0]) = at(0);
  std::tie(lower[1], upper[1]) = at(1);

  const int steps = 1 + static_cast<int>(leg.change.turns * 32);
  Vec3d down;
  Vec3d up;
  for (int step = 1; step < steps; ++step) {
    const double weight = static_cast<double>(step) / steps;
    const auto [low, high] = at(weight);
    down = min(down, low - blend(lower[0], lower[1], weight));
    up = max(up, high - blend(upper[0], upper[1], weight));
  }
  const double angle = leg.change.turns * kTurn;
  const double stretch = reach_under(leg.from.linear * to_double(leg.change.growth));
  const Vec3d bend =
      Vec3d{1, 1, 1} * (angle * (angle * radius + 2 * stretch) / (8 * square(steps)));
  for (Vec3d& end : lower) end += down - bend;
  for (Vec3d& end : upper) end += up + bend;
}

}  // namespace ferry
