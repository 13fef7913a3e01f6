#pragma once

#include "import/tessellation/curves.h"
#include "import/usd/materials.h"

// The records of meshes and of curves, as `tessellate` takes them. It is what checks their indices.
namespace ferry::usd {

Cage read_cage(const Record& record, const Materials& materials);
Curves read_curves(const Record& record, const Materials& materials);

}  // namespace ferry::usd
