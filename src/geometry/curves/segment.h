#pragma once

#include <optional>

#include "geometry/ray.h"

// A curve is a chain of straight segments. Whether and where a ray meets one is a pure function of
// the ray, the segment and its two neighbours, in closed form and in doubles. The point that it
// gives is within the segment's radius of its axis, to far less than any box is padded by. So no
// tree and no cut can change it. See journal/curves.md.
namespace ferry {

enum class CurveForm : uint8_t {
  kRound,   // A closed tube with flat ends. A piece of a sphere fills the outside of each bend.
  kFlat,    // A strip that faces whichever ray meets it.
  kRibbon,  // A strip that has a direction of its own across it.
};

struct CurvePoint {
  Vec3f position;
  float radius = 0;
};

// A segment at one time. It runs from the second of its points to the third.
struct CurveSegment {
  CurveForm form;
  bool has_before;  // If not, the first point means nothing.
  bool has_after;
  std::array<Vec3d, 4> points;
  std::array<double, 4> radii;
  std::array<Vec3d, 2> across;  // At the ends of a ribbon, and no longer than one.
};

struct CurveHit {
  enum class Part : uint8_t { kSide, kJoint, kEnd };

  double distance;
  double along;  // From zero to one.
  Vec3d point;   // From the segment's start.
  Vec3d normal;  // Of any length.
  Part part = Part::kSide;
};

// The nearest point beyond the ray's start that is not inside a neighbour.
//
// The model of hair accounts for all that light does within a fibre, so a ray that `leaves_fibre`
// meets no tube from inside. No ray meets a flat curve that it starts at.
std::optional<CurveHit> meet(const CurveSegment& segment, const Ray& ray, bool leaves_fibre);

}  // namespace ferry
