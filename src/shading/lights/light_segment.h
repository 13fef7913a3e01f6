#pragma once

#include "base/math/vector.h"

namespace ferry {

// A stretch of a ray through fog, all of which is being lit.
struct LightSegment {
  Vec3f origin;
  Vec3f direction;    // Of unit length.
  float length = 0;   // Finite.
  float density = 0;  // A typical one, for guessing how much light the fog scatters and hides.
  float opacity = 0;  // The share of the ray that the fog stops.
  float time = 0;     // As a Receiver's.
};

// Roughly where an emitter is and where it shines.
struct EmitterOutline {
  Vec3f center;
  float radius = 0;
  Vec3f axis;
  float angle = 0;  // From the axis, in radians. It sheds no light beyond that.
};

// Equiangular sampling (Kulla and Fajardo 2012): distances along a segment that are evenly spread
// as seen from an emitter, so that their density falls off as its light does. For a spot light they
// keep to where the segment crosses its cone. It may miss some of the light, and so must be mixed
// with a strategy that covers the whole segment.
class EquiangularDistances {
 public:
  EquiangularDistances(const LightSegment& segment, const EmitterOutline& emitter);

  bool empty() const { return !(first_ < last_); }
  double sample(double u) const;
  double pdf(double distance) const;

 private:
  void clip_to_cone(Vec3d to_nearest, Vec3d direction, const EmitterOutline& emitter);

  double nearest_;  // The distance along the segment's line at which it passes the emitter,
  double gap_;      // and how far from the emitter that is.
  double first_;    // Angles at the emitter, from that nearest point.
  double last_;
  double from_;  // The distances that they stand for.
  double to_;
};

}  // namespace ferry
