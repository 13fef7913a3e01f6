#pragma once

#include <string>

#include "harbor/production/series.h"
#include "shading/media/volume_look.h"

namespace ferry::harbor {

struct Puff {
  Vec3f center;
  float radius;
  float density = 1;
};

// A cloud, a smoke or a fire: the union of some balls, whose edges and density noise disturbs.
// Lengths are in metres from its `place`.
struct Vapour {
  std::string name;  // Of its material and its object.
  Vec3f place;
  Vec3f velocity;  // With which it is blurred.
  std::vector<Puff> puffs;
  float softness;      // The depth at which a puff has its whole density.
  float eddy;          // The size of the noise's largest features,
  float roughness;     // and how far it moves an edge at most.
  Vec3f drift;         // How far the noise has been carried.
  VolumeLook look;     // One that emits is a fire, and is redder where it is thin.
  bool churns = true;  // If not, only its place depends on the frame.
};

// Two series. The parts of the first are the blocks of one grid, which has about `voxels` that are
// not empty. The one part of the second puts that grid in the world.
std::array<Series, 2> grid_of(Vapour vapour, uint64_t voxels, uint64_t region_size);

}  // namespace ferry::harbor
