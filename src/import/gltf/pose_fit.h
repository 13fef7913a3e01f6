#pragma once

#include "import/gltf/primitive.h"

namespace ferry::gltf {

// Finds how many poses a mesh needs, if its points are to go straight from each to the next. All
// its primitives have the same, or their seams would open.
class PoseFit {
 public:
  // Of the poses that are measured, which are at even steps of the shutter.
  static constexpr size_t kSpans = 16;
  // Of those, the most from one that is kept to the next.
  static constexpr size_t kLongestStride = 4;

  // Measures a primitive in each of its poses. Of a large one it reads some runs.
  void add(std::span<const Primitive> poses, std::span<const Vec3f> shifts);

  size_t stride() const;
  // It is false if even all the poses are too few.
  bool is_faithful() const;

 private:
  void measure(std::span<const std::vector<Vec3f>> keys);
  bool misses(size_t stride, float of_travel, float of_size) const;

  Box bounds_;
  float travel_ = 0;
  std::array<float, kLongestStride + 1> misses_{};  // By the stride.
};

}  // namespace ferry::gltf
