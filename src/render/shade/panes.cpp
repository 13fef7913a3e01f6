#include "render/shade/panes.h"

namespace ferry {

PathRay retrace(const ShadowRay& shadow) {
  PathRay path{.ray = shadow.ray,
               .pixel = shadow.pixel,
               .bounce = 1,
               .throughput = Throughput(shadow.light.color),
               .extras = shadow.extras};
  path.extras.met_sheets = 0;
  path.extras.retraced_group = shadow.light.group + 1;
  path.extras.span = shadow.distance;
  return path;
}

Contribution light_of_retraced(const PathRay& path) {
  const WideRgb light =
      Throughput::values([&](int) -> const Throughput& { return path.throughput; });
  return {in_lane(light, 0), static_cast<LightGroup>(path.extras.retraced_group - 1),
          path.extras.passes, path.extras.clamped_sample};
}

PathRay beyond_pane(const PathRay& path, const Ray& ray, Throughput throughput) {
  const float step =
      dot(ray.origin - path.ray.origin - (ray.excess - path.ray.excess), ray.direction);
  PathRay next = path;
  next.ray = ray;
  next.throughput = throughput;
  ++next.bounce;
  ++next.panes;
  if (path.is_retraced_shadow()) next.extras.span -= step;
  if (path.kind() == RayKind::kSpread) next.extras.span += step;
  return next;
}

}  // namespace ferry
