#include "render/shade/surface.h"

namespace ferry {

OwnClearance find_local(Spheres, const WideRay& rays, bool, Surfaces& surfaces) {
  PerLane<SurfacePoint> points;
  PerLane<float> radii;
  for (int lane = 0; lane < kLaneCount; ++lane) {
    const HitPrimitive& hit = surfaces.hits[lane];
    const Spheres::Shape sphere = Spheres::shape(*hit.region, hit.as<Spheres>());
    const Ray ray = in_lane(rays, lane);
    const Vec3d center = to_double(sphere.center());
    const Vec3d reached = ray.start() + to_double(ray.direction) * Spheres::root(ray, sphere);
    const Vec3d normal = normalize_or(reached - center, {0, 0, 1});
    const Vec3d position = center + normal * double{sphere.radius};
    points[lane] = {position, to_float(normal),
                    clearance_at(position, to_float(normal), double{sphere.radius})};
    radii[lane] = sphere.radius;
  }
  surfaces.point = {gather(points, &SurfacePoint::position), gather(points, &SurfacePoint::normal),
                    gather(points, &SurfacePoint::clearance)};
  surfaces.smooth_normal = surfaces.point.normal;
  surfaces.bulge = 0;
  surfaces.uvs = {};
  if (surfaces.has_extras) surfaces.second_uvs = UvPoints{};
  const Floats size = gather([&](int lane) { return radii[lane]; });
  return {surfaces.point.clearance, size * kClearancePerSize, size};
}

}  // namespace ferry
