#pragma once

#include "shading/shot/light_settings.h"

namespace ferry {

// Four straight edges on a beam. Each is a plane through the point that a ray leaves.
class BarnDoors {
 public:
  BarnDoors(const DoorSettings& doors, Vec3d axis, Vec3d toward_top);

  // The share of the light that they let out in this direction.
  float opening(Vec3f outward) const;
  // They let nothing out beyond this many radians from the axis.
  double reach() const;

 private:
  Vec3f forward_;
  Vec3f right_;
  Vec3f up_;
  DoorSettings::Angles angles_;  // These two are in radians.
  DoorSettings::Angles softness_;
};

}  // namespace ferry
