#include "render/shade/panes.h"

namespace ferry {

PathRay retrace(const ShadowRay& shadow) {
  return {.ray = shadow.ray,
          .key = shadow.key,
          .bounce = 1,
          .throughput = Throughput(shadow.light),
          .role = PathRay::Role::kRetrace,
          .caught = shadow.caught,
          .states = shadow.states,
          .retrace = {shadow.distance, shadow.label},
          .leaves_fibre = shadow.leaves_fibre};
}

Contribution light_of_retraced(const Frame& frame, const PathRay& path) {
  const WideRgb light =
      Throughput::values([&](int) -> const Throughput& { return path.throughput; });
  const LightLabel& label = path.retrace.label;
  return {in_lane(light, 0), label.group, path.states, path.caught,
          frame.clamp.mark(path.key.sample, label.is_indirect)};
}

PathRay beyond_pane(const Frame& frame, const PathRay& path, const Ray& ray,
                    Throughput throughput) {
  const float step =
      dot(ray.origin - path.ray.origin - (ray.excess - path.ray.excess), ray.direction);
  PathRay next = path;
  next.ray = ray;
  next.throughput = throughput;
  next.leaves_fibre = false;
  ++next.bounce;
  ++next.panes;
  if (path.role == PathRay::Role::kRetrace) next.retrace.distance -= step;
  if (frame.needs_last_vertex(path)) next.behind += step;
  return next;
}

}  // namespace ferry
