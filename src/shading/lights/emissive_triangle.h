#pragma once

#include "base/math/packing.h"
#include "base/name_id.h"
#include "geometry/triangle.h"
#include "shading/material/texture_binding.h"

namespace ferry {

// A row of a scene's light table: a copy of a baked triangle that emits. It lets any worker aim at
// the triangle without holding its region.
struct EmissiveTriangle {
  TriangleId id = 0;
  Corners corners;  // About its anchor; counter-clockwise from the emitting side.
  std::array<Vec2f, 3> uvs;
  Rgb emission;            // Multiplied by `texture`, if its key is not zero.
  float mean_texture = 1;  // A guess at that factor, above zero. It only guides the choice.
  uint16_t both_sides = 0;
  // In an instance it is hit in the prototype's space, whose rounding may move it by this much.
  ShortFloat slack;
  NameKey object = 0;
  TextureBinding texture;
};
static_assert(sizeof(EmissiveTriangle) == 136);

}  // namespace ferry
