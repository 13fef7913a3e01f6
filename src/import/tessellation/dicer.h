#pragma once

#include "import/tessellation/patch.h"

namespace ferry {

// Cuts each face of a surface into triangles and displaces them.
//
// Two faces would round the points of their common edge differently, and at a seam of uv they would
// displace them differently too. So each point and edge of the cage has one face as its owner. A
// first pass has the owners choose the edges' rates and place their points. A second fills in each
// face, between the points that its neighbours use as well.
void dice(const Cage& cage, const PatchSource& surface, Workspace workspace,
          const MeshOutput& output);

}  // namespace ferry
