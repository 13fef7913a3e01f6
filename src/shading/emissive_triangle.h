#pragma once

#include "base/math/rgb.h"
#include "geometry/triangle.h"
#include "shading/texture_binding.h"

namespace ferry {

// A row of a scene's light table: a copy of a baked triangle that emits. It lets any worker aim at
// the triangle without holding its region.
struct EmissiveTriangle {
  TriangleId id = 0;
  Corners corners;  // In scene space; counter-clockwise from the emitting side.
  std::array<Vec2f, 3> uvs;
  Rgb emission;            // Multiplied by `texture`, if its key is not zero.
  float mean_texture = 1;  // A guess at that factor, above zero. It only guides the choice.
  uint32_t both_sides : 1 = 0;
  // Its object's NameId, without the lowest bit. It is zero in a scene that an older Ferry baked.
  uint32_t object : 31 = 0;
  TextureBinding texture;
};
static_assert(sizeof(EmissiveTriangle) == 128);

}  // namespace ferry
