#include "render/shade/path_starts.h"

#include "base/system/activity.h"

namespace ferry {
namespace {

// `set_ray` writes the ray that leaves the lens.
void start(const Frame& frame, RayKey key, float time, PathRay& path, auto set_ray) {
  static const PathRay kWhite{.throughput = Throughput(Rgb::gray(1))};
  path = kWhite;
  path.key = key;
  set_ray(path.ray);
  float width = frame.camera.pixel_width();
  if (frame.camera.clips()) {
    const float near = frame.camera.visible_span(path.ray.direction, time).near;
    path.ray = advanced(path.ray, near);
    width += frame.camera.pixel_spread() * near;
  }
  path.cone_width = ShortFloat(width);
  path.cone_spread = ShortFloat(frame.camera.pixel_spread());
}

}  // namespace

PathRay start_path(const Frame& frame, RayKey key) {
  const ScopedActivity doing(Activity::kShading);
  const std::array<float, 4> u = frame.sampler_of(key).draw(kCameraNumbers);
  const float time = frame.time_for_camera(key);
  PathRay path;
  start(frame, key, time, path, [&](Ray& ray) {
    ray = frame.camera.ray(key.pixel.x, key.pixel.y, {u[0], u[1]}, {u[2], u[3]}, time);
  });
  return path;
}

[[gnu::flatten]] void start_paths(const Frame& frame, const PerLane<RayKey>& keys,
                                  std::span<PathRay> paths) {
  if (frame.camera.moves()) {
    for (const int lane : Mask::first(paths.size())) paths[lane] = start_path(frame, keys[lane]);
    return;
  }
  const ScopedActivity doing(Activity::kShading);
  const std::array<Floats, 4> u =
      frame.samplers_of([&](int lane) { return keys[lane]; }).draw(kCameraNumbers);
  const WideRay rays = frame.camera.rays(gather([&](int lane) { return keys[lane].pixel.x; }),
                                         gather([&](int lane) { return keys[lane].pixel.y; }),
                                         {u[0], u[1]}, {u[2], u[3]});
  for (const int lane : Mask::first(paths.size()))
    start(frame, keys[lane], 0, paths[lane], [&](Ray& ray) { copy_lane(rays, lane, ray); });
}

}  // namespace ferry
