#pragma once

#include "import/pbrt/surface.h"

namespace ferry::pbrt {

// Light that a coat traps bounces off the base again and again. pbrt follows it at each wavelength
// and for `bounces` at most; Ferry, in RGB and for ever. This base colour makes up the difference.
Texture base_under_coat(const Surface& surface, uint32_t bounces);

}  // namespace ferry::pbrt
