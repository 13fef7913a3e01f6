#pragma once

#include "geometry/course.h"
#include "shading/shot/camera_settings.h"

namespace ferry {

// A transform at even steps of the shutter. One key stands still.
class TransformKeys {
 public:
  TransformKeys(const Transform& still = {})
      : start_(still) {}  // NOLINT(google-explicit-constructor)
  // Throws BadInput unless a Course can have so many.
  explicit TransformKeys(std::span<const Transform> keys);

  bool moves() const { return !keys_.empty(); }
  std::span<const Transform> keys() const {
    return moves() ? std::span(keys_) : std::span(&start_, 1);
  }

  // Applies `first`, then this. The two may have different numbers of keys.
  TransformKeys operator*(const TransformKeys& first) const;
  // Whether some key is far smaller or thinner than another.
  bool collapses() const;
  // As `invertible` does. A thing that collapses keeps a trace of its size.
  std::optional<Course> invertible_course() const;
  // For a sharp frame with motion vectors. It starts just as `invertible` has the first key.
  std::optional<Course> drifting_course() const;
  Transform rate_at_start() const;
  // Of a camera that it places, whose up is +y and which looks along this multiple of z.
  CameraMotion camera_motion(double forward) const;

 private:
  std::vector<Transform> in_spans(size_t count) const;

  Transform start_;  // Of a product, it has no trace of size that the first key may have got.
  std::vector<Transform> keys_;  // None unless it moves.
};

}  // namespace ferry
