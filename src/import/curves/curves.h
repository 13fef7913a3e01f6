#pragma once

#include "import/primvar_tables.h"
#include "import/tessellation/cage.h"

namespace ferry {

// Strands of hair, wires or blades of grass. The fields mean what those of USD's BasisCurves do.
struct Curves {
  enum class Basis { kLinear, kBezier, kBspline, kCatmullRom };
  enum class Ends { kOpen, kPeriodic, kPinned };
  // One value for all curves, for each curve, for each end of a span, or for each point.
  enum class Rate { kConstant, kUniform, kVarying, kVertex };

  template <typename T>
  struct Values {
    Rate rate = Rate::kConstant;
    std::vector<T> values;  // May be empty.
  };

  // How they lie at one time.
  struct Key {
    std::vector<Vec3f> points;
    Values<float> widths;   // Without them, the width is one.
    Values<Vec3f> normals;  // With them the curves are ribbons.
  };

  Basis basis = Basis::kBezier;
  Ends ends = Ends::kOpen;
  // Of each curve's points. One with too few for a span is not drawn.
  std::vector<uint32_t> counts;
  // One or more, spread evenly over the shutter. A later one that has no widths or normals has
  // those of the first.
  std::vector<Key> keys;
  Values<Vec2f> uvs;  // Without them, u runs along each curve and v across it.
  Values<Vec2f> second_uvs;
  std::vector<Values<Vec2f>> primvars;    // In pairs.
  const PrimvarTables* tables = nullptr;  // It takes those, if the material reads them.
  bool are_flat = false;  // Without normals they face each ray, where they would be round.
  bool are_lights = false;
  bool is_sharp = false;  // As in Cage.

  std::span<const Key> seen_keys() const {
    return std::span(keys).first(is_sharp ? 1 : keys.size());
  }

  std::shared_ptr<const Material> material;
  std::optional<Displacement> displacement;
  std::string object;
};

// Cuts curves into straight segments, and gives them out as Strands, on the threads of the calling
// TBB arena. Only triangles can be displaced, or be sampled as lights, so such curves become those.
// Displaced ones are one cage, and only they use the workspace. Throws BadInput if a count is
// wrong, a number is not finite, or that cage does not fit.
void tessellate(const Curves& curves, Workspace workspace, const MeshOutput& output);

}  // namespace ferry
