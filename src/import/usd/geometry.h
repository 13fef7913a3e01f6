#pragma once

#include "import/curves/curves.h"
#include "import/usd/materials.h"

// These read the records of meshes and of curves. Their indices are checked later, by `tessellate`.
namespace ferry::usd {

Cage read_cage(const Record& record, const Materials& materials);
Curves read_curves(const Record& record, const Materials& materials);

}  // namespace ferry::usd
