#pragma once

#include "harbor/production/plants/flora.h"
#include "harbor/production/stage.h"

// What stands still about the regatta.
namespace ferry::harbor {

struct Scenery {
  Model model;
  std::vector<Planting> plantings;
};

// The terrace, the steam launch, and as much of the stands as has these seats.
void add_waterside(Scenery& scenery, std::span<const Seat> seats);
// Its lanterns and candles are the model's bulbs.
void add_tavern(Scenery& scenery);

}  // namespace ferry::harbor
