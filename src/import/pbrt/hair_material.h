#pragma once

#include "import/pbrt/surface.h"
#include "import/pbrt/texture_library.h"

namespace ferry::pbrt {

// All that Material "hair" says, but for its index of refraction.
NamedInputs read_hair(Statement& statement, TextureLibrary& textures);

}  // namespace ferry::pbrt
