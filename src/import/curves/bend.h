#pragma once

#include "base/math/basis.h"

namespace ferry {

// The directions in which a curve arrives at a point and leaves it. Either may be zero.
struct Bend {
  Vec3d along() const { return normalize_or(arriving + leaving, {0, 0, 1}); }

  // Its normal is along the curve, and its tangent as near to `up` as may be.
  BasisOf<double> frame(Vec3d up) const {
    const Vec3d across = cross(along(), up);
    if (length_squared(across) < 1e-12) return BasisOf<double>::around(along());
    return {cross(normalize(across), along()), normalize(across), along()};
  }

  // The cross-section at a corner is slanted, so it is stretched for the curve to keep its width.
  Vec3d mitered(Vec3d offset) const {
    constexpr double kMostMiter = 2;
    if (arriving == Vec3d{} || leaving == Vec3d{}) return offset;
    const Vec3d inward = normalize_or(leaving - arriving, {});
    const double stretch = clamp(1 / dot(along(), leaving), 1.0, kMostMiter) - 1;
    return offset + inward * (dot(offset, inward) * stretch);
  }

  Vec3d arriving;
  Vec3d leaving;
};

}  // namespace ferry
