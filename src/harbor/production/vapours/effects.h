#pragma once

#include "harbor/plan/city_plan.h"
#include "harbor/production/vapours/vapour.h"

namespace ferry::harbor {

// The middle of the cloud's base, which is clear of the hills at any size.
Vec3f cloud_base(const CityPlan& plan, double time);

struct Effect {
  Vapour vapour;
  double share;  // Of the production's voxels.
};
// The cloud, the launch's steam, two flares, and the tavern's fire and smoke.
std::vector<Effect> effects_at(const CityPlan& plan, double time);

}  // namespace ferry::harbor
