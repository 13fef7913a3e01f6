#include "import/transform_keys.h"

#include <algorithm>
#include <numeric>

#include "base/error.h"
#include "import/invertible.h"

namespace ferry {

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
  return TransformKeys(product);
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

std::optional<Course> TransformKeys::invertible_course() const {
  constexpr double kTrace = 1e-3;
  if (!moves()) return invertible(start_);
  std::optional<Transform> last;
  for (size_t key = 0; key < keys_.size() && !last; ++key) last = invertible(keys_[key]);
  if (!last) return std::nullopt;
  std::vector<Transform> solid;
  for (const Transform& key : keys_) {
    if (const std::optional<Transform> own = invertible(key)) {
      last = solid.emplace_back(*own);
    } else {
      solid.push_back(
          {last->linear * Transform::scale({kTrace, kTrace, kTrace}).linear, key.translation});
    }
  }
  return Course(solid);
}

}  // namespace ferry
