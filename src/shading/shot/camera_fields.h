#pragma once

#include "shading/shot/camera_settings.h"
#include "shading/shot/field_rules.h"

namespace ferry::shot_fields {

inline Names names_of(CameraSettings::FovAxis) {
  static constexpr std::string_view kNames[] = {"vertical", "horizontal", "shorter"};
  return kNames;
}
inline Names names_of(PixelFilter::Shape) {
  static constexpr std::string_view kNames[] = {"box", "triangle", "gaussian"};
  return kNames;
}

void describe(Is<CameraMotion> auto& motion, auto& field) {
  field("position", motion.position, {});
  field("look_at", motion.look_at, {});
  field("up", motion.up, {});
  field("fov", motion.fov, {-180, 180});
}

void describe(Is<CameraSettings> auto& camera, auto& field) {
  field("position", camera.position, {});
  field("look_at", camera.look_at, {});
  field("up", camera.up, {});
  field("mirrored", camera.mirrored, {});
  field("fov", camera.fov, {kLeastFov, kMostFov});
  field("fov_axis", camera.fov_axis, {});
  field("lens_radius", camera.lens_radius, {0});
  field("focus_distance", camera.focus_distance, kLength);
  field("orthographic_height", camera.orthographic_height, {0});
  field("exposure", camera.exposure, {0});
  field("near_clip", camera.near_clip, {0});
  field("far_clip", camera.far_clip, {0});
  if (!std::is_const_v<std::remove_reference_t<decltype(camera)>> ||
      camera.motion != CameraMotion{})
    field("motion", camera.motion, {});
}

void describe(Is<PixelFilter> auto& filter, auto& field) {
  field("shape", filter.shape, {});
  field("radius", filter.radius, {0, 16});
}

}  // namespace ferry::shot_fields
