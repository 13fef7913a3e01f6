#pragma once

#include "bake/emitters.h"
#include "bake/part_baker.h"

namespace ferry {

// What moves in the probe's scene: an instance of each prototype, and the rows of their lights.
struct ProbeMotion {
  ProbeMotion(std::span<const BakedPrototype> prototypes, const Transform& place, double degrees,
              AnchorGrid grid);

  // A copy of the mesh, elsewhere, that bends through two spans.
  static Mesh bending(Mesh mesh);

  std::vector<MovingInstance> instances;
  std::vector<AnchoredLight> lights;  // Sorted by id.
};

}  // namespace ferry
