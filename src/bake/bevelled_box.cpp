#include "bake/bevelled_box.h"

#include <algorithm>

namespace ferry {
namespace {

// A vector's number has its components as digits in balanced ternary, so it is from -13 to 13.
constexpr std::array kDigitValues = {1, 3, 9};
constexpr int kLastNumber = 13;

size_t place_of(int number) { return kLastNumber + number - (number > 0 ? 1 : 0); }

}  // namespace

void BevelledBox::add(Vec3f point) {
  int number = -kLastNumber;
  for (const float z : {-point.z, 0.0f, point.z}) {
    for (const float y : {-point.y, 0.0f, point.y}) {
      for (const float x : {-point.x, 0.0f, point.x}) {
        if (number != 0) reach_[place_of(number)] = max(reach_[place_of(number)], x + y + z);
        ++number;
      }
    }
  }
}

void BevelledBox::add(const BevelledBox& other) {
  for (size_t i = 0; i < reach_.size(); ++i) reach_[i] = max(reach_[i], other.reach_[i]);
}

// The direction is a sum of the nearest vectors to a face, an edge and a corner, with weights that
// are not negative. So no point reaches further than the same sum of their reaches.
double BevelledBox::bevel_toward(Vec3d direction) const {
  const Vec3d size = abs(direction);
  std::array axes = {0, 1, 2};
  std::ranges::sort(axes, std::greater(), [&](int axis) { return std::pair(size[axis], axis); });
  const auto [most, middle, least] = axes;
  const auto along = [&](int axis) { return (direction[axis] < 0 ? -1 : 1) * kDigitValues[axis]; };
  const auto reach = [&](int number) { return double{reach_[place_of(number)]}; };
  const int edge = along(most) + along(middle);
  const double box_at_edge = reach(along(most)) + reach(along(middle));
  const double box_at_corner = box_at_edge + reach(along(least));
  return max(0.0, (size[middle] - size[least]) * (box_at_edge - reach(edge)) +
                      size[least] * (box_at_corner - reach(edge + along(least))));
}

Box BevelledBox::trim_bounds(const Instance& instance) const {
  const auto [x, y, z] = instance.pose.to_world(instance.excess).linear;
  Box box = instance.bounds;
  for (int axis = 0; axis < 3; ++axis) {
    const Vec3d outward{x[axis], y[axis], z[axis]};
    box.lower[axis] += to_float(bevel_toward(-outward));
    box.upper[axis] -= to_float(bevel_toward(outward));
  }
  return box;
}

}  // namespace ferry
