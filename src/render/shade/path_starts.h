#pragma once

#include "render/shade/surface.h"

// The stage that starts a path. It is a pure function of the frame and the path's key.
namespace ferry {

PathRay start_path(const Frame& frame, RayKey key);

// The same for up to eight at once, which is quicker.
void start_paths(const Frame& frame, const PerLane<RayKey>& keys, std::span<PathRay> paths);

// Calls `use` with the path of `key_at(i)`, for each i from `first` to before `end`.
void for_each_start(const Frame& frame, uint32_t first, uint32_t end, auto key_at, auto use) {
  PerLane<PathRay> paths;
  for (; first < end; first += kLaneCount) {
    PerLane<RayKey> keys;
    for (uint32_t lane = 0; lane < kLaneCount; ++lane)
      keys[lane] = key_at(min(first + lane, end - 1));
    const std::span some(paths.data(), min<size_t>(end - first, kLaneCount));
    start_paths(frame, keys, some);
    for (const PathRay& path : some) use(path);
  }
}

}  // namespace ferry
