#pragma once

#include "import/curves/spline.h"

namespace ferry {

// So many of the curves, from `first` on, as straight segments. All the keys of a curve are cut at
// the same places, which depend on that curve alone (docs/curves.md).
Mesh flatten(const Curves& curves, Spline first, size_t count);

}  // namespace ferry
