#pragma once

#include <array>

#include "bake/bounds.h"
#include "base/math/transform.h"

namespace ferry {

inline double scale_of(const Transform& transform) {
  const auto& [x, y, z] = transform.linear;
  return max_component(Vec3d{length(x), length(y), length(z)});
}

// The ranges of the four columns of some transforms.
struct Placings {
  void add(const Transform& transform) {
    const auto& [x, y, z] = transform.linear;
    axes[0].add(x);
    axes[1].add(y);
    axes[2].add(z);
    translations.add(transform.translation);
    least_scale = min(least_scale, scale_of(transform));
  }

  // Holds the box under every one of them, and no more if there is only one. It adds in the order
  // of Transform::point, so it holds that function's roundings too.
  Bounds bounds_of(const Bounds& box) const {
    Bounds sum{{}, {}};
    for (int axis = 0; axis < 3; ++axis) {
      Bounds term;
      for (const double coordinate : {box.lower[axis], box.upper[axis]}) {
        term.add(axes[axis].lower * coordinate);
        term.add(axes[axis].upper * coordinate);
      }
      sum = {sum.lower + term.lower, sum.upper + term.upper};
    }
    return {sum.lower + translations.lower, sum.upper + translations.upper};
  }

  std::array<Bounds, 3> axes;
  Bounds translations;
  double least_scale = kInfinity;
};

inline Bounds placed(const Bounds& box, const Transform& transform) {
  Placings alone;
  alone.add(transform);
  return alone.bounds_of(box);
}

}  // namespace ferry
