#pragma once

#include "import/tessellation/face_list.h"
#include "import/tessellation/patch.h"

namespace ferry {

// Says into how many segments a line on a cage's surface is cut, which is the line's rate.
//
// The rate does not depend on any camera. So a scene looks right from wherever a shot looks at it,
// and a mesh that stands still has the same triangles in every frame. See journal/tessellation.md.
class DicingRates {
 public:
  static constexpr int kMostForCurvature = 64;
  static constexpr int kMostForDisplacement = 1024;

  // Points of a line, at even steps of its parameter from one end to the other.
  using Line = std::array<PatchPoint, 5>;

  DicingRates(const Cage& cage, const FaceList& faces);

  int of_line(const Line& line, const CagePart& part) const;
  // For both directions of a four-sided face, which may be twisted though all its lines are
  // straight.
  int of_twist(const std::array<Vec3d, 4>& corners) const;
  // How many segments a displacement wants over that much surface and uv, not rounded.
  double segments(const Displacement& displacement, double length, Vec2f uv_step) const;

 private:
  double segments_for_curvature(const Line& line) const;

  bool is_curved_;
  double size_ = 0;                // The diagonal of the cage's box.
  double computed_edge_ = 0;       // For a displacement that has a program.
  double segments_per_texel_ = 1;  // Fewer, if there would be too many triangles.
};

}  // namespace ferry
