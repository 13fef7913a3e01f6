#pragma once

#include <opensubdiv/far/topologyRefiner.h>

#include "import/tessellation/cage.h"

namespace ferry {

// A valid cage as OpenSubdiv takes it. Each set of uv that has indices is a face-varying channel,
// in order, whose values are those here. Throws BadInput if OpenSubdiv refuses the cage.
struct Topology {
  explicit Topology(const Cage& cage);

  CornerValues<Vec2f> uvs;
  CornerValues<Vec2f> second_uvs;
  std::vector<CornerValues<Vec2f>> primvars;
  std::unique_ptr<OpenSubdiv::Far::TopologyRefiner> refiner;
};

}  // namespace ferry
