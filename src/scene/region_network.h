#pragma once

#include "base/math/transform.h"
#include "shading/network/program.h"

namespace ferry {

// The space in which a mesh was modelled, which baking leaves behind.
struct ObjectSpace {
  // From the world or, if the mesh is in a prototype, from the space of that.
  Vec3f point(Vec3d outer) const { return to_float(to_double(to_object) * (outer - origin)); }

  Vec3d origin;
  Matrix3f to_object;
  uint32_t is_in_prototype = 0;
};
static_assert(sizeof(ObjectSpace) == 64);

// A material's shading network. Its program's images follow the material's own bindings.
struct RegionNetwork {
  // Nothing unless its steps are among those, and are a sound program.
  std::optional<ProgramFacts> facts_among(std::span<const ProgramStep> all) const {
    if (size_t{first_step} + step_count > all.size()) return std::nullopt;
    return ProgramFacts::of(steps_among(all));
  }
  std::span<const ProgramStep> steps_among(std::span<const ProgramStep> all) const {
    return all.subspan(first_step, step_count);
  }

  ObjectSpace space;
  uint32_t first_step = 0;
  uint32_t step_count = 0;
};
static_assert(sizeof(RegionNetwork) == 72);

}  // namespace ferry
