#pragma once

#include "bake/source.h"

namespace ferry {

// A network in which every result of every operation, and every input, changes the surface. It
// reads one image.
ShadingNetwork probe_network();

}  // namespace ferry
