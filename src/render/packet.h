#pragma once

#include "render/shade.h"

namespace ferry {

// Up to eight landings, with their paths side by side. Spare lanes repeat the first.
struct Packet {
  explicit Packet(std::span<Landing* const> some) : live(Mask::first(some.size())) {
    for (size_t lane = 0; lane < kLaneCount; ++lane) {
      landings[lane] = some[lane < some.size() ? lane : 0];
      paths[lane] = landings[lane]->path;
    }
    ray = {gather([&](int lane) { return paths[lane]->ray.origin; }),
           gather([&](int lane) { return paths[lane]->ray.direction; })};
    distance = gather([&](int lane) { return landings[lane]->hit.distance; });
    bounce = gather(paths, &PathRay::bounce);
    throughput =
        Throughput::values([&](int lane) -> const Throughput& { return paths[lane]->throughput; });
    pdf = gather([&](int lane) { return paths[lane]->pdf.value(); });
    cone_spread = gather([&](int lane) { return paths[lane]->cone_spread.value(); });
    cone_width =
        gather([&](int lane) { return paths[lane]->cone_width.value(); }) + cone_spread * distance;
  }

  Scatter& result(int lane) const { return landings[lane]->scatter; }
  // The lanes whose ray light sampling could also have chosen, so that MIS applies.
  Mask competes() const { return pdf > 0; }

  Mask live;
  PerLane<Landing*> landings;
  PerLane<const PathRay*> paths;
  WideRay ray;
  Floats distance;
  Words bounce;
  WideRgb throughput;
  Floats pdf;
  Floats cone_spread;
  Floats cone_width;  // Where it has landed.
};

// The power heuristic, for the strategy that has the density `own`.
inline Floats mis_weight(Floats own, Floats other) { return 1 / (1 + square(other / own)); }

}  // namespace ferry
