#pragma once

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

  Basis basis = Basis::kBezier;
  Ends ends = Ends::kOpen;
  std::vector<Vec3f> points;
  std::vector<uint32_t>
      counts;  // Of each curve's points. One with too few for a span is not drawn.

  Values<float> widths;   // Without them, the width is one.
  Values<Vec3f> normals;  // With them the curves are ribbons, and without them tubes.
  Values<Vec2f> uvs;      // Without them, u runs along each curve and v across it.
  Values<Vec2f> second_uvs;

  std::shared_ptr<const Material> material;
  std::optional<Displacement> displacement;
  std::string object;
};

// Turns curves into triangles, on the threads of the calling TBB arena, each of which holds only
// one run. A span has more segments the more it bends, and a tube more sides the thicker it is for
// its length. Displaced curves become one cage, and only they use the workspace. Throws BadInput if
// a count is wrong, or that cage does not fit.
void tessellate(const Curves& curves, Workspace workspace, const MeshOutput& output);

}  // namespace ferry
