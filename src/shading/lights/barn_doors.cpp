#include "shading/lights/barn_doors.h"

#include "base/math/elementary.h"
#include "shading/lights/aim.h"
#include "shading/lights/soft_edge.h"

namespace ferry {

BarnDoors::BarnDoors(const DoorSettings& doors, Vec3d axis, Vec3d toward_top)
    : angles_(doors.angles), softness_(doors.softness) {
  const Aim aim(axis, toward_top);
  forward_ = to_float(aim.forward);
  right_ = to_float(aim.right);
  up_ = to_float(aim.up);
  for (float& angle : angles_) angle *= kPi / 180;
  for (float& angle : softness_) angle *= kPi / 180;
}

float BarnDoors::opening(Vec3f outward) const {
  const float ahead = dot(outward, forward_);
  if (!(ahead > 0)) return 0;
  const float across = elementary::atan2(dot(outward, right_), ahead);
  const float above = elementary::atan2(dot(outward, up_), ahead);
  const DoorSettings::Angles toward = {-across, across, above, -above};
  double share = 1;
  for (size_t door = 0; door < toward.size(); ++door)
    share *= soft_edge(angles_[door] - toward[door], softness_[door]);
  return to_float(share);
}

// The angle to a corner is at most the hypotenuse of those to its sides.
double BarnDoors::reach() const {
  const auto [left, right, top, bottom] = angles_;
  const double corner =
      std::sqrt(square(double{max(left, right)}) + square(double{max(top, bottom)}));
  return min(corner, std::numbers::pi / 2);
}

}  // namespace ferry
