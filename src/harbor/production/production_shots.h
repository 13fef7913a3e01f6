#pragma once

#include "harbor/shots/shots.h"

namespace ferry::harbor {

// Where the things are that the cameras follow.
struct Subjects {
  Vec3f hero_head;
  Vec3f cloud_base;
  Vec3f glade;
};

Asset bake_production_sky(uint32_t width, uint64_t seed, BlobSink& blobs);

// regatta, tavern, fur, cloud and grove. `whole` must have their sky.
std::vector<NamedShot> production_shots(const Subjects& subjects, const ScenePart& whole);

}  // namespace ferry::harbor
