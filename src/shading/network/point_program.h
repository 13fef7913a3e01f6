#pragma once

#include "base/math/vector.h"
#include "shading/network/program.h"

namespace ferry {

// All that the program of a cut-out or of a displacement may read. It runs where there is no hit
// yet, and cannot wait for a page, so it has just the one image that it would have had anyway.
struct ProgramPoint {
  Vec3f object_position;
  std::array<Vec2f, 2> uvs;
  std::span<const Vec2f> tabled;  // What a table of primvars would hold.
  float texel = 0;
};

// The number that such a program stores.
float run_at_point(std::span<const ProgramStep> steps, const ProgramPoint& point);

}  // namespace ferry
