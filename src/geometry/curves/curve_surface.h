#pragma once

#include "geometry/curves/segment.h"

namespace ferry {

// What shading needs of the place where a ray meets a curve. Directions have unit length.
struct CurveSurface {
  // The ray should meet the segment. If it does not, this is the segment's start.
  CurveSurface(const CurveSegment& segment, const Ray& ray, bool leaves_fibre);
  CurveSurface() = default;

  Vec3d position;
  Vec3f normal;
  Vec3f smooth_normal;  // These two turn evenly from one segment to the next.
  Vec3f tangent;
  Vec3f round_normal;  // That of a round fibre which the ray met as far from its middle.

  // Both are from zero to one. A round curve is crossed as the ray sees it.
  float along;
  float across;
  Vec3f along_gradient;
  Vec3f across_gradient;

  float radius;
  float length;
};

}  // namespace ferry
