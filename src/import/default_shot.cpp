#include "import/default_shot.h"

#include "base/elementary.h"

namespace ferry {
namespace {

constexpr double kFov = 40;
constexpr double kMargin = 1.08;

Box world_bounds(const ScenePart& part) {
  Box bounds;
  for (const RegionSummary& region : part.regions) {
    if (region.prototype != 0) continue;
    for (const Box& box : region.boxes) bounds.add(box);
  }
  for (const Instance& instance : part.cut_instances) bounds.add(instance.bounds);
  return bounds.empty() ? Box{{-1, -1, -1}, {1, 1, 1}} : bounds;
}

// From the front, a little to the right and above, as near as has all the box in view.
void frame(Shot& shot, const SceneDescription& scene) {
  const Box bounds = world_bounds(scene.whole);
  const Vec3d back = normalize(Vec3d{0.45, 0.4, shot.camera.mirrored ? -1.0 : 1.0});
  const Vec3d right = normalize(cross(Vec3d{0, 1, 0}, back));
  const Vec3d up = cross(back, right);
  const double per_pixel = elementary::tan(radians(kFov / 2)) / min(shot.width, shot.height);

  double distance = 1e-6;
  for (int corner = 0; corner < 8; ++corner) {
    Vec3d offset = to_double(bounds.extent()) / 2.0;
    for (int axis = 0; axis < 3; ++axis) offset[axis] *= corner >> axis & 1 ? -1 : 1;
    const double spread =
        max(std::abs(dot(offset, right)) / shot.width, std::abs(dot(offset, up)) / shot.height);
    distance = max(distance, dot(offset, back) + kMargin * spread / per_pixel);
  }
  const Vec3d center = scene.origin + to_double(bounds.center());
  shot.camera = {.position = center + back * distance,
                 .look_at = center,
                 .mirrored = shot.camera.mirrored,
                 .fov = kFov,
                 .fov_axis = CameraSettings::FovAxis::kShorter,
                 .focus_distance = distance,
                 .exposure = shot.camera.exposure};
}

// The sun is over the camera's shoulder, so that what is seen is lit whichever way is up.
std::vector<Light> daylight(const CameraSettings& camera) {
  const Vec3d forward = normalize_or(camera.look_at - camera.position, {0, 0, -1});
  const Vec3d up = normalize_or(camera.up, {0, 1, 0});
  const Vec3d direction = normalize(forward * 0.6 - up + cross(forward, up) * 0.5);
  return {{"sky", EnvironmentLight{{0.5f, 0.55f, 0.6f}}},
          {"sun", DistantLight{direction, {2.2f, 2.05f, 1.85f}, 2}}};
}

}  // namespace

Shot complete_shot(ImportedShot imported, const SceneDescription& scene, const std::string& file,
                   Warnings& warnings) {
  Shot shot = std::move(imported.shot);
  if (!imported.has_camera) {
    frame(shot, scene);
    warnings.warn(file, "there is no camera, so a default one looks at the whole scene");
  }
  if (shot.lights.empty() && scene.whole.counts.emissive_triangles == 0) {
    shot.lights = daylight(shot.camera);
    warnings.warn(file, "there is no light, so a default sky and sun light the scene");
  }
  return shot;
}

}  // namespace ferry
