#pragma once

#include "harbor/plan/budget.h"
#include "harbor/plan/city_plan.h"
#include "harbor/production/series.h"

namespace ferry::harbor {

// What an animation adds to the city at one frame: a regatta of furry mice, a tavern, smoke, a
// cloud and a wooded island. There are as many series at every frame. See
// journal/production-harbor.md.
struct Production {
  std::vector<Series> series;
  std::function<std::vector<NamedShot>(const ScenePart& whole)> shots;
};

// Takes a few hundredths of a second. Throws BadInput for a frame that is out of range.
Production plan_production(const HarborOptions& options, const Budget& budget,
                           const CityPlan& plan);

}  // namespace ferry::harbor
