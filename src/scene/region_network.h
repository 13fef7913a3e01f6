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

// Some of a region's steps.
struct StepRange {
  // Nothing unless they are among those, and are a sound program.
  std::optional<ProgramFacts> facts_among(std::span<const ProgramStep> all) const {
    if (size_t{first} + count > all.size()) return std::nullopt;
    return ProgramFacts::of(among(all));
  }
  std::span<const ProgramStep> among(std::span<const ProgramStep> all) const {
    return all.subspan(first, count);
  }
  friend auto operator<=>(const StepRange&, const StepRange&) = default;

  uint32_t first = 0;
  uint32_t count = 0;
};

// A material's shading network. Either program may be empty.
struct RegionNetwork {
  ObjectSpace space;
  StepRange program;  // Its images follow the material's own bindings.
  StepRange cut_out;  // From the presence that the cut-out's binding gives, to the true one.
};
static_assert(sizeof(RegionNetwork) == 80);

}  // namespace ferry
