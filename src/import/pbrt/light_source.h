#pragma once

#include "import/pbrt/texture_library.h"

namespace ferry::pbrt {

// From a LightSource statement.
Light make_light(Statement& statement, const Transform& to_world, const Context& context);

// What an AreaLightSource statement makes of the shapes that follow it.
struct Emitter {
  Texture radiance;
  bool two_sided = false;
  double power = 0;  // If above zero, of each quadric or each single triangle.

  // What `radiance` is multiplied by on a quadric or triangle of that area.
  float scale_for(double area) const;
};

Emitter make_emitter(Statement& statement, TextureLibrary& textures, const Context& context);

}  // namespace ferry::pbrt
