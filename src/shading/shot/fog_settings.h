#pragma once

#include <optional>

#include "base/math/rgb.h"
#include "base/math/vector.h"

namespace ferry {

struct FogSettings {
  // Fog gives a shot haze and halos. It is off because it changes the
  // picture and costs a second shadow ray at each bounce: the street in mist cast 1.6 times the
  // rays, and took twice the CPU time in one run. Give it a density where the air should show. See
  // journal/fog.md.
  double density = 0;        // The chance of meeting it in each unit of length. Zero is no fog.
  Rgb color = Rgb::gray(1);  // The share of that light which it scatters. It absorbs the rest.
  float anisotropy = 0;      // Above zero it scatters light onward, and below zero back.
  // It is uniform up to here. By default that is the top of the scene, or zero if it has a falloff.
  std::optional<double> height;
  double falloff = 0;  // Above that height, its density falls by a factor of e in this distance.
  Vec3d up{0, 1, 0};
};

}  // namespace ferry
