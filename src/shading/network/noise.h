#pragma once

#include <span>

#include "base/math/lanes.h"

// The noises of MaterialX's standard library, which are those of Open Shading Language, at eight
// points each.
namespace ferry {

template <size_t kSize>
using NoisePoint = std::array<Floats, kSize>;

// From 0 to 1, and constant within each cell of the whole numbers. It takes one to five
// coordinates.
Floats cell_noise(std::span<const Floats> point);

// From about -1 to 1. Fills one to three channels.
template <size_t kSize>
void perlin_noise(const NoisePoint<kSize>& point, std::span<Floats> channels);

// Each cell has one feature, which `jitter` moves from its centre.
struct WorleyFeatures {
  NoisePoint<3> distances;   // To the nearest three.
  NoisePoint<3> to_nearest;  // From the point.
};
template <size_t kSize>
WorleyFeatures worley_noise(const NoisePoint<kSize>& point, Floats jitter);

// Each cell has a flake with that probability, which is a cube that is turned at random.
struct TopFlake {
  NoisePoint<3> cell;
  Floats priority;  // Zero where no flake covers the point.
};
TopFlake flake_noise(const NoisePoint<3>& point, Floats probability);

}  // namespace ferry
