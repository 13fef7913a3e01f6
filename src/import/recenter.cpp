#include "import/recenter.h"

namespace ferry {
namespace {

// An axis is far from a distance between these two on, which is the less the smaller the shape is.
constexpr double kNear = 1 << 10;
constexpr double kFar = 1 << 14;
constexpr double kMostSizes = 256;
// At so many sizes from zero, the difference of any two coordinates is exact.
constexpr double kLeastSizes = 4;

}  // namespace

Vec3d recenter(std::span<Vec3f> points) {
  Box box;
  for (const Vec3f point : points) {
    if (!is_finite(point)) return {};
    box.add(point);
  }
  if (points.empty()) return {};
  const double size = max_component(to_double(box.upper) - to_double(box.lower));
  const double limit = max(kLeastSizes * size, clamp(kMostSizes * size, kNear, kFar));
  Vec3f origin = to_float((to_double(box.lower) + to_double(box.upper)) / 2.0);
  for (int axis = 0; axis < 3; ++axis) {
    if (std::abs(origin[axis]) <= limit) origin[axis] = 0;
  }
  for (Vec3f& point : points) point = point - origin;
  return to_double(origin);
}

}  // namespace ferry
