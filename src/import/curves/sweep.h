#pragma once

#include "import/tessellation/run_builder.h"

namespace ferry {

// Triangles do not say that they came from a ribbon, so their material does.
std::shared_ptr<const Material> swept_material(std::shared_ptr<const Material> material,
                                               bool of_ribbons);

// Turns a mesh's strands into triangles, for what curves themselves cannot do. A tube has more
// sides the thicker it is for its length in its `seen_keys`, and 16 if it `may_swell`. A flat curve
// becomes a tube.
void sweep(const Mesh& mesh, bool may_swell, size_t seen_keys, const MeshOutput& output);

}  // namespace ferry
