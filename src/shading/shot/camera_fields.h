#pragma once

#include "shading/shot/camera_settings.h"
#include "shading/shot/field_rules.h"

namespace ferry::shot_fields {

inline constexpr double kMostShift = 1000;

inline Names names_of(CameraSettings::FovAxis) {
  static constexpr std::string_view kNames[] = {"vertical", "horizontal", "shorter"};
  return kNames;
}
inline Names names_of(PixelFilter::Shape) {
  static constexpr std::string_view kNames[] = {"box", "triangle", "gaussian"};
  return kNames;
}

void describe_change(auto& change, auto& field) {
  field("position", change.position, {});
  field("look_at", change.look_at, {});
  field("up", change.up, {});
  field("fov", change.fov, {-180, 180});
  unless_off(field, "orthographic_height", change.orthographic_height, {});
  unless_off(field, "lens_radius", change.lens_radius, {});
  unless_off(field, "focus_distance", change.focus_distance, {});
  unless_off(field, "shift", change.shift, {-2 * kMostShift, 2 * kMostShift});
}

void describe(Is<CameraKey> auto& key, auto& field) {
  field("time", key.time, required(kShare));
  describe_change(key, field);
}

void describe(Is<CameraMotion> auto& motion, auto& field) {
  describe_change(motion, field);
  unless_off(field, "via", motion.via, {});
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
  unless_off(field, "shift", camera.shift, {-kMostShift, kMostShift});
  unless_off(field, "pixel_aspect", camera.pixel_aspect, {0.001, 1000}, 1);
  unless_off(field, "motion", camera.motion, {});
}

void describe(Is<PixelFilter> auto& filter, auto& field) {
  field("shape", filter.shape, {});
  field("radius", filter.radius, {0, 16});
}

}  // namespace ferry::shot_fields
