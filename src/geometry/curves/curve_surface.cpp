#include "geometry/curves/curve_surface.h"

#include "base/math/basis.h"

namespace ferry {
namespace {

// The tangent between a segment and its neighbour. A turn of over 40 degrees is a true corner.
Vec3f at_joint(Vec3f own, Vec3d neighbour) {
  const Vec3f other = normalize_or(to_float(neighbour), own);
  return dot(own, other) < 0.766f ? own : normalize(own + other);
}

}  // namespace

CurveSurface::CurveSurface(const CurveSegment& segment, const Ray& ray, bool leaves_fibre) {
  const auto& [before, start, end, after] = segment.points;
  const CurveHit hit = meet(segment, ray, leaves_fibre).value_or(CurveHit{});
  const Vec3d axis = end - start;
  position = start + hit.point;
  along = to_float(hit.along);
  radius = to_float(max(mix(segment.radii[1], segment.radii[2], hit.along), 0x1p-60));
  length = to_float(max(ferry::length(axis), 0x1p-60));

  const Vec3f own = normalize_or(to_float(axis), {1, 0, 0});
  along_gradient = own / length;
  Vec3f first = segment.has_before ? at_joint(own, start - before) : own;
  Vec3f last = segment.has_after ? at_joint(own, after - end) : own;
  // A curve goes on turning up to its ends.
  if (!segment.has_before) first = own * (2 * dot(own, last)) - last;
  if (!segment.has_after) last = own * (2 * dot(own, first)) - first;
  tangent = normalize(mix(first, last, along));
  const Vec3f aside = normalize_or(cross(tangent, ray.direction), Basis::around(tangent).tangent);
  const Vec3f facing = cross(tangent, aside);
  normal = to_float(normalize_or(hit.normal, to_double(facing)));

  const float lean = hit.part == CurveHit::Part::kSide ? dot(normal, own) : 0;
  smooth_normal = hit.part == CurveHit::Part::kEnd
                      ? normal
                      : normalize_or(normal + tangent * (lean - dot(normal, tangent)), normal);

  const Vec3f edge = segment.form == CurveForm::kRibbon
                         ? to_float(mix(segment.across[0] * segment.radii[1],
                                        segment.across[1] * segment.radii[2], hit.along))
                         : normalize_or(cross(own, ray.direction), aside) * radius;
  across_gradient = edge / max(2 * length_squared(edge), 0x1p-126f);
  across = saturate(0.5f + dot(to_float(hit.point - axis * hit.along), across_gradient));
  const float offset = (2 * across - 1) * copysign(1.0f, dot(edge, aside));
  round_normal = aside * offset + facing * safe_sqrt(1 - square(offset));
}

}  // namespace ferry
