#pragma once

#include "base/kinds.h"
#include "scene/primitives/triangles.h"

namespace ferry {

// The kinds of leaf. A region has a tree for each, and traversal knows nothing else about them.
// CONTRIBUTING.md shows how to add one. Hits travel with their numbers.
using Primitives = KindList<Triangles>;

}  // namespace ferry
