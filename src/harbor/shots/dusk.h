#pragma once

#include "harbor/plan/city_plan.h"
#include "shading/shot/shot.h"

namespace ferry::harbor {

// Gives a shot of the port its mist and moon, and lights the lamps, windows and floodlights that
// its camera faces. Their number has a bound that does not depend on the harbor's size.
void light_for_dusk(Shot& shot, const CityPlan& plan, uint64_t lot_triangles);

}  // namespace ferry::harbor
