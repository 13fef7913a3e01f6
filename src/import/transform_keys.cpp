#include "import/transform_keys.h"

#include <algorithm>
#include <numeric>

#include "base/error.h"
#include "import/invertible.h"

namespace ferry {
namespace {

// A shot's light may grow by little more than one over this, and one that lies on a mesh must be
// able to follow it.
constexpr double kLeastThickness = 0x1p-9;

Matrix3d solid_part(const Transform& key) { return invertible(key).value_or(key).linear; }

// About the least share that each key keeps of any length of the largest's.
std::vector<double> thicknesses_of(std::span<const Transform> keys) {
  const auto volume = [](const Transform& key) { return abs(solid_part(key).determinant()); };
  const Matrix3d back = solid_part(std::ranges::max(keys, {}, volume)).inverse();
  std::vector<double> thicknesses;
  for (const Transform& key : keys) {
    const Matrix3d m = solid_part(key) * back;
    const double area =
        length(Vec3d{length(cross(m.y, m.z)), length(cross(m.z, m.x)), length(cross(m.x, m.y))});
    thicknesses.push_back(area > 0 ? abs(m.determinant()) / area : 0);
  }
  return thicknesses;
}

// One that is too thin goes just far enough toward the nearest that is not.
Transform thickened(std::span<const Transform> keys, std::span<const double> thicknesses,
                    size_t key) {
  const Transform& own = keys[key];
  if (thicknesses[key] >= kLeastThickness) return own;
  for (size_t step = 1; step < keys.size(); ++step) {
    for (const size_t near : {key - step, key + step}) {
      if (near >= keys.size() || !(thicknesses[near] >= kLeastThickness)) continue;
      const Matrix3d& from = own.linear;
      const Matrix3d& to = keys[near].linear;
      if (from.determinant() * to.determinant() < 0 && invertible(own)) return own;
      const double share =
          (kLeastThickness - thicknesses[key]) / (thicknesses[near] - thicknesses[key]);
      return {{blend(from.x, to.x, share), blend(from.y, to.y, share), blend(from.z, to.z, share)},
              own.translation};
    }
  }
  return own;
}

}  // namespace

TransformKeys::TransformKeys(std::span<const Transform> keys) {
  if (!Course::may_have(keys.size()))
    throw BadInput("a transform cannot have {} keys", keys.size());
  start_ = keys[0];
  if (std::ranges::count(keys.subspan(1), start_) + 1 < std::ssize(keys))
    keys_.assign(keys.begin(), keys.end());
}

std::vector<Transform> TransformKeys::in_spans(size_t count) const {
  if (keys_.size() == count + 1) return keys_;
  const Course course = moves() ? invertible_course().value_or(start_) : start_;
  std::vector<Transform> finer(count + 1);
  for (size_t key = 0; key <= count; ++key) finer[key] = course.at(time_of_key(key, count + 1));
  return finer;
}

TransformKeys TransformKeys::operator*(const TransformKeys& first) const {
  if (!moves() && !first.moves()) return start_ * first.start_;
  size_t spans =
      std::lcm(max<size_t>(keys().size() - 1, 1), max<size_t>(first.keys().size() - 1, 1));
  if (!Course::may_have(spans + 1)) spans = Course::kMostKeys - 1;
  std::vector<Transform> product = in_spans(spans);
  std::ranges::transform(product, first.in_spans(spans), product.begin(), std::multiplies());
  TransformKeys result(product);
  if (result.moves()) result.start_ = start_ * first.start_;
  return result;
}

CameraMotion TransformKeys::camera_motion(double forward) const {
  constexpr size_t kLeastSpansOfATurn = 60;
  if (!moves()) return {};
  const bool turns =
      std::ranges::count(keys_, start_.linear, &Transform::linear) < std::ssize(keys_);
  const size_t own = keys_.size() - 1;
  const size_t spans =
      min(turns ? divide_up(kLeastSpansOfATurn, own) * own : own, 2 * kLeastSpansOfATurn);
  CameraMotion motion;
  for (size_t key = 0; const Transform& now : in_spans(spans)) {
    const Vec3d shift = now.translation - start_.translation;
    const auto turn_of = [&](Vec3d Matrix3d::*axis) {
      return normalize_or(now.linear.*axis, {}) - normalize_or(start_.linear.*axis, {});
    };
    const CameraChange change{shift, shift + turn_of(&Matrix3d::z) * forward,
                              turn_of(&Matrix3d::y)};
    if (key == spans) motion.add(change, 1);
    if (key > 0 && key < spans) motion.via.push_back({change, time_of_key(key, spans + 1)});
    ++key;
  }
  return motion;
}

bool TransformKeys::collapses() const {
  return moves() && std::ranges::min(thicknesses_of(keys_)) < kLeastThickness;
}

std::optional<Course> TransformKeys::invertible_course() const {
  if (!moves()) return invertible(start_);
  const std::vector<double> thicknesses = thicknesses_of(keys_);
  std::vector<Transform> solid;
  for (size_t key = 0; key < keys_.size(); ++key) {
    const std::optional<Transform> own = invertible(thickened(keys_, thicknesses, key));
    if (!own) return std::nullopt;
    solid.push_back(*own);
  }
  return Course(solid);
}

Transform TransformKeys::rate_at_start() const {
  return invertible_course().value_or(Course()).rate_at_start();
}

std::optional<Course> TransformKeys::drifting_course() const {
  const std::optional<Transform> start = invertible(start_);
  if (!start) return std::nullopt;
  return Course::drifting(*start, rate_at_start());
}

}  // namespace ferry
