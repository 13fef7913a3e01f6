#pragma once

#include "import/tessellation/run_builder.h"

namespace ferry {

// Turns a mesh's strands into triangles, for what curves themselves cannot do. A tube has more
// sides the thicker it is for its length, and 16 if it `may_swell`. A flat curve becomes a tube.
void sweep(const Mesh& mesh, bool may_swell, const MeshOutput& output);

}  // namespace ferry
