#pragma once

#include "harbor/production/amounts.h"
#include "harbor/production/cast/mouse.h"
#include "harbor/production/series.h"
#include "harbor/production/stage.h"

namespace ferry::harbor {

// Who is where: the hero and four friends on the terrace, crews in the gigs, drinkers in the
// tavern, and everyone else on the stands. It is the same at every frame.
struct Cast {
  Cast(const Amounts& amounts, uint64_t seed);

  const Mouse& hero() const { return mice.front(); }

  std::vector<Mouse> mice;
  std::vector<Seat> seats;  // Those that are taken.
};

// A part for each mouse, and one for the gigs.
Series bodies_of(const Cast& cast, double time, uint64_t region_size);
// A part for each patch of a mouse's fur.
Series grooms_of(const Cast& cast, double time, uint64_t region_size);

}  // namespace ferry::harbor
