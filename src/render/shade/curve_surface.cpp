#include "render/shade/surface.h"

namespace ferry {
namespace {

UvPoints find_uvs(const PerLane<HitPrimitive>& hits, const PerLane<CurveSurface>& found,
                  uint8_t set) {
  PerLane<Vec2f> uvs;
  PerLane<std::array<Vec3f, 2>> gradients;
  for (int lane = 0; lane < kLaneCount; ++lane) {
    const StoredSegment segment(hits[lane].region->curves, hits[lane].number);
    const CurveSurface& surface = found[lane];
    const Vec2f change = segment.uv(set, 1) - segment.uv(set, 0);
    uvs[lane] = CurveSegments::uv(segment, surface, set);
    gradients[lane] = {surface.along_gradient * change.x, surface.along_gradient * change.y};
    if (set == 0 && segment.run().v_runs_across != 0) gradients[lane][1] = surface.across_gradient;
  }
  return {gather([&](int lane) { return uvs[lane]; }),
          gather([&](int lane) { return gradients[lane][0]; }),
          gather([&](int lane) { return gradients[lane][1]; })};
}

}  // namespace

OwnClearance find_local(CurveSegments, const WideRay& rays, bool needs_uvs, Surfaces& surfaces) {
  PerLane<CurveSurface> found;
  for (int lane = 0; lane < kLaneCount; ++lane) {
    const HitPrimitive& hit = surfaces.hits[lane];
    found[lane] =
        CurveSegments::surface({hit.region->curves, hit.number}, in_lane(rays, lane), hit.traits);
  }
  SurfacePoints& point = surfaces.point;
  point.position = gather(found, &CurveSurface::position);
  point.normal = gather(found, &CurveSurface::normal);
  const Floats radius = gather(found, &CurveSurface::radius);
  const Floats size = gather(found, &CurveSurface::length) + radius;
  point.clearance = clearance_at(point.position, point.normal, to_double(size));
  surfaces.smooth_normal = gather(found, &CurveSurface::smooth_normal);
  surfaces.fibres = {gather(found, &CurveSurface::tangent),
                     gather(found, &CurveSurface::round_normal)};
  if (needs_uvs) surfaces.uvs = find_uvs(surfaces.hits, found, 0);
  if (surfaces.has_extras) surfaces.second_uvs = find_uvs(surfaces.hits, found, 1);
  return {point.clearance, size * kClearancePerSize, radius};
}

}  // namespace ferry
