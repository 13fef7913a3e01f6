#include "import/transform_keys.h"

#include <algorithm>
#include <numeric>

#include "base/error.h"
#include "import/invertible.h"

namespace ferry {

TransformKeys::TransformKeys(std::span<const Transform> keys) {
  if (!Course::may_have(keys.size())) throw BadInput("a transform cannot have {} keys", keys.size());
  if (std::ranges::count(keys, keys[0]) == std::ssize(keys)) keys = keys.first(1);
  keys_.assign(keys.begin(), keys.end());
}

TransformKeys TransformKeys::in_spans(size_t count) const {
  if (keys_.size() == count + 1) return *this;
  const Course course = moves() ? invertible_course().value_or(keys_[0]) : keys_[0];
  TransformKeys finer(course.start());
  for (size_t key = 1; key <= count; ++key)
    finer.keys_.push_back(course.at(time_of_key(key, count + 1)));
  return finer;
}

TransformKeys TransformKeys::operator*(const TransformKeys& first) const {
  if (!moves() && !first.moves()) return keys_[0] * first.keys_[0];
  size_t spans = std::lcm(max<size_t>(keys_.size() - 1, 1), max<size_t>(first.keys_.size() - 1, 1));
  if (!Course::may_have(spans + 1)) spans = Course::kMostKeys - 1;
  TransformKeys product = in_spans(spans);
  const TransformKeys inner = first.in_spans(spans);
  for (size_t key = 0; key <= spans; ++key) product.keys_[key] = product.keys_[key] * inner.keys_[key];
  return product;
}

std::optional<Course> TransformKeys::invertible_course() const {
  constexpr double kTrace = 1e-3;
  if (!moves()) return invertible(keys_[0]);
  std::optional<Transform> last;
  for (size_t key = 0; key < keys_.size() && !last; ++key) last = invertible(keys_[key]);
  if (!last) return std::nullopt;
  std::vector<Transform> solid;
  for (const Transform& key : keys_) {
    if (const std::optional<Transform> own = invertible(key)) {
      last = solid.emplace_back(*own);
    } else {
      solid.push_back({last->linear * Transform::scale({kTrace, kTrace, kTrace}).linear, key.translation});
    }
  }
  return Course(solid);
}

}  // namespace ferry
