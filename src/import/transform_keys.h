#pragma once

#include <boost/container/small_vector.hpp>

#include "geometry/course.h"

namespace ferry {

// A transform at even steps of the shutter. One key stands still.
class TransformKeys {
 public:
  TransformKeys(const Transform& still = {}) : keys_{still} {}  // NOLINT(google-explicit-constructor)
  // Throws BadInput unless a Course can have so many.
  explicit TransformKeys(std::span<const Transform> keys);

  bool moves() const { return keys_.size() > 1; }
  std::span<const Transform> keys() const { return {keys_.data(), keys_.size()}; }

  // Applies `first`, then this. The two may have different numbers of keys.
  TransformKeys operator*(const TransformKeys& first) const;
  // As `invertible` does. A thing that has no area at only some keys is very small at those.
  std::optional<Course> invertible_course() const;

 private:
  TransformKeys in_spans(size_t count) const;

  boost::container::small_vector<Transform, 1> keys_;
};

}  // namespace ferry
