#include "import/default_shot.h"

#include "base/math/elementary.h"
#include "geometry/slab.h"
#include "import/exact_values.h"
#include "shading/shot/up_axis.h"

namespace ferry {
namespace {

constexpr double kFov = 40;
constexpr double kMargin = 1.08;
constexpr double kLeastMeanRadiance = 0.05;

Box world_bounds(const ScenePart& part) {
  Box bounds;
  for (const RegionSummary& region : part.regions) {
    if (region.prototype != 0) continue;
    for (const Box& box : region.boxes) bounds.add(box);
  }
  return bounds.empty() ? Box{{-1, -1, -1}, {1, 1, 1}} : bounds;
}

// Places the camera in front, a little to the right and above, as near as it can be with the whole
// box in view.
void frame(Shot& shot, const SceneDescription& scene) {
  const bool drifts = shot.only_drifts() && !scene.opening_bounds.empty();
  const Box bounds = drifts ? scene.opening_bounds : world_bounds(scene.whole);
  const bool is_z_up = shot.up_axis == UpAxis::kZ;
  const Vec3d zenith = zenith_of(up_axis_of(shot));
  const Vec3d back = normalize(is_z_up ? Vec3d{0.45, -1, 0.4}
                                       : Vec3d{0.45, 0.4, shot.camera.mirrored ? -1.0 : 1.0});
  const Vec3d right = normalize(cross(zenith, back));
  const Vec3d up = cross(back, right);
  const double width = shot.width * shot.camera.pixel_aspect;
  const double per_pixel = elementary::tan(radians(kFov / 2)) / min<double>(width, shot.height);

  double distance = 1e-6;
  for (int corner = 0; corner < 8; ++corner) {
    Vec3d offset = to_double(bounds.extent()) / 2.0;
    for (int axis = 0; axis < 3; ++axis) offset[axis] *= corner >> axis & 1 ? -1 : 1;
    const double spread =
        max(std::abs(dot(offset, right)) / width, std::abs(dot(offset, up)) / shot.height);
    distance = max(distance, dot(offset, back) + kMargin * spread / per_pixel);
  }
  const Vec3d center = scene.origin + to_double(bounds.center());
  shot.camera = {.position = center + back * distance,
                 .look_at = center,
                 .up = zenith,
                 .mirrored = shot.camera.mirrored,
                 .fov = kFov,
                 .fov_axis = CameraSettings::FovAxis::kShorter,
                 .focus_distance = distance,
                 .exposure = shot.camera.exposure,
                 .pixel_aspect = shot.camera.pixel_aspect};
}

// It is the same at every frame, so that a camera which is aimed by it does not sway.
Box lasting_bounds(const SceneDescription& scene, const Roster& roster) {
  if (!roster.has_geometry() || scene.whole.hull.empty()) return world_bounds(scene.whole);
  Box bounds;
  for (const Vec3d corner : scene.lasting_hull) bounds.add(to_float(corner));
  return padded(bounds);
}

// Files give a camera only a direction. A point in the midst of what it sees keeps that in view
// when a shot moves the camera and says no more.
void move_look_at_into_scene(CameraSettings& camera, const SceneDescription& scene,
                             const Box& bounds) {
  const Vec3d forward = normalize(camera.look_at - camera.position);
  const Ray axis{to_float(camera.position - scene.origin), to_float(forward)};
  const Interval inside = SlabRay(axis).cross(bounds);
  const double distance = inside.empty() ? length(to_double(bounds.center() - axis.origin))
                                         : (double{inside.near} + inside.far) / 2;
  // Any nearer, and rounding would turn the camera.
  if (distance > 0x1p-24 * length(camera.position)) {
    const double scale = distance / length(camera.look_at - camera.position);
    camera.motion.for_each_change([&](CameraChange& change) {
      change.look_at = change.position + (change.look_at - change.position) * scale;
    });
    camera.look_at = camera.position + forward * distance;
  }
}

// A far plane that hides nothing is forgotten, so that a shot can move the camera back.
void forget_idle_far_plane(CameraSettings& camera, const SceneDescription& scene) {
  const Box bounds = world_bounds(scene.whole);
  double travel = 0;
  camera.motion.for_each_change(
      [&](const CameraChange& change) { travel = max(travel, length(change.position)); });
  const double reach = length(scene.origin + to_double(bounds.center()) - camera.position) +
                       length(to_double(bounds.extent())) / 2 + travel;
  if (camera.far_clip > reach) camera.far_clip = 0;
}

// The lights follow the camera, so that what is seen is lit whichever way is up. They are broad,
// which gives metal something to reflect and makes no fireflies, and all are out of view.
std::vector<Light> studio_lights(const CameraSettings& camera) {
  const Vec3d forward = normalize_or(camera.look_at - camera.position, {0, 0, -1});
  const Vec3d up = normalize_or(camera.up, {0, 1, 0});
  const Vec3d right = cross(forward, up) * (camera.mirrored ? -1.0 : 1.0);
  const Vec3d key = normalize(forward * 0.7 - up * 0.7 + right * 0.8);
  const Vec3d fill = normalize(forward * 0.3 - up * 0.1 - right);
  return {{"backdrop", EnvironmentLight{{0.1f, 0.11f, 0.13f}}},
          {"sky", DistantLight{-up, {0.8f, 0.88f, 1.0f}, 100}},
          {"key", DistantLight{key, {2.1f, 1.95f, 1.75f}, 30}},
          {"fill", DistantLight{fill, {0.4f, 0.43f, 0.5f}, 50}}};
}

// A room's ceiling lamp is its lighting, and a car's headlights are not. Emitters count if, spread
// over the scene's box, they would be bright enough to see by; or if the author set up a camera and
// made a whole surface brighter than white.
bool is_lit_by_emitters(const ImportedShot& imported, const ScenePart& scene) {
  if (!imported.emission_may_be_ornament) return scene.counts.emissive_triangles > 0;
  const double enough = kLeastMeanRadiance * 2 * world_bounds(scene).half_area();
  if (imported.peak_glow > 0 && imported.peak_glow >= enough) return true;
  double total = 0;
  for (const EmissiveTriangle& light : scene.lights) {
    const bool is_lamp = light.texture.texture == 0 && max_component(light.emission) > 1;
    if (is_lamp && imported.has_camera) return true;
    const Corners& p = light.corners;
    const double area = length(cross(to_double(p[1] - p[0]), to_double(p[2] - p[0]))) / 2;
    total += area * average(light.emission) * light.mean_texture;
  }
  // Emitters that are too many for the table may all lie in nests, where they have no rows.
  if (total == 0) return scene.counts.emissive_triangles > kMaxTableLights;
  // The table lists only so many.
  total *= static_cast<double>(scene.counts.emissive_triangles) /
           static_cast<double>(scene.lights.size());
  return total >= enough;
}

// A file may link a light to an object, or set a material, that turns out to have no triangles. A
// shot may not name those.
void forget_absent_names(Shot& shot, const SceneNames& names) {
  std::erase_if(shot.materials, [&](const MaterialOverride& material) {
    return !names.materials.may_have(material.name);
  });
  std::erase_if(shot.objects, [&](const ObjectSetting& object) {
    return object.name != "*" && object.name != kNameOfShotLights &&
           !names.objects.may_have(object.name);
  });
  for (Light& light : shot.lights) {
    for (std::optional<ObjectPatterns>* list : {&light.illuminates, &light.shadowed_by}) {
      if (!*list || (*list)->empty()) continue;
      const bool starts_from_all = (*list)->front().starts_with('!');
      std::erase_if(**list, [&](std::string_view pattern) {
        const std::string_view name = pattern.substr(pattern.starts_with('!') ? 1 : 0);
        return name != kNameOfFog && !names.objects.may_have(name);
      });
      if (starts_from_all && (*list)->empty()) list->reset();
    }
  }
}

}  // namespace

bool is_lit(const ImportedShot& imported, const ScenePart& scene) {
  return !imported.shot.lights.empty() || imported.is_dark_on_purpose ||
         is_lit_by_emitters(imported, scene);
}

Shot complete_shot(ImportedShot imported, const SceneDescription& scene, const std::string& file,
                   Warnings& warnings) {
  const bool needs_lights = !is_lit(imported, scene.whole);
  Shot shot = std::move(imported.shot);
  forget_absent_names(shot, scene.whole.names);
  if (imported.is_animated) shot.source_shutter = shot.source_shutter.value_or(0);
  if (imported.has_camera) {
    move_look_at_into_scene(shot.camera, scene, lasting_bounds(scene, imported.roster));
    forget_idle_far_plane(shot.camera, scene);
  } else {
    frame(shot, scene);
    warnings.warn(file, kNoCameraWarning);
  }
  if (needs_lights) {
    shot.lights = studio_lights(shot.camera);
    warnings.warn(file, kNoLightWarning);
  }
  // Most scenes need no key for their axis, and so keep the ids that earlier bakes gave them.
  shot.up_axis = up_axis_of(shot);
  if (shot.up_axis == UpAxis::kY && guess_up_axis(shot) == UpAxis::kY) shot.up_axis.reset();
  // It is no error, since a layer may be only a sky, and all that a frame has may be hidden just
  // then.
  const auto is_in_the_world = [](const RegionSummary& region) {
    return region.prototype == 0 && !std::ranges::all_of(region.boxes, &Box::empty);
  };
  if (std::ranges::none_of(scene.whole.regions, is_in_the_world)) {
    warnings.warn(file,
                  fmt::format("{} has no geometry to render, so only its sky and lights can show",
                              imported.is_animated ? "a frame of the scene" : "the scene"));
  }
  return with_exact_values(std::move(shot), imported.exact_values, file);
}

}  // namespace ferry
