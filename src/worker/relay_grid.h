#pragma once

#include "worker/context.h"

namespace ferry {

// Lays the workers out in a square, by number. Each has links along its row and its column, about
// 2 sqrt(N) in all, and reaches any other through the corner at which their lines cross. A worker
// that goes moves no other, so only the routes through it change.
//
// Gives the worker to which to hand what is for `to`: a corner that is up and not drained, or else
// `to` itself.
inline WorkerNumber next_on_grid(const Standing& standing, WorkerNumber to) {
  if (standing.crew.empty()) return to;
  uint32_t side = 1;
  while (side * side <= standing.crew.rbegin()->first) ++side;
  const auto corner = [side](uint32_t row_of, uint32_t column_of) {
    return static_cast<WorkerNumber>(row_of - row_of % side + column_of % side);
  };
  for (const WorkerNumber relay : {corner(standing.number, to), corner(to, standing.number)}) {
    const auto peer = standing.crew.find(relay);
    if (relay != standing.number && peer != standing.crew.end() && !peer->second.drained)
      return relay;
  }
  return to;
}

}  // namespace ferry
