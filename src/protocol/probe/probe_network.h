#pragma once

#include "bake/source.h"

namespace ferry {

// A network in which every result of every operation, and every input, changes the surface. It
// reads one image, and needs a cut-out.
ShadingNetwork probe_network();

}  // namespace ferry
