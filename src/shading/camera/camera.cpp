#include "shading/camera/camera.h"

#include "base/sampling/warp.h"

namespace ferry {
namespace {

// The side of the frame, in pixels, that the field of view or the orthographic height spans.
double span_of(const Shot& shot) {
  using enum CameraSettings::FovAxis;
  const CameraSettings& camera = shot.camera;
  const bool horizontal =
      camera.fov_axis == kHorizontal || (camera.fov_axis == kShorter && shot.width < shot.height);
  return horizontal && camera.orthographic_height == 0 ? shot.width : shot.height;
}

}  // namespace

Camera::Camera(const Shot& shot, Vec3d scene_origin, bool has_fine_rays)
    : filter_(shot.filter),
      settings_(shot.camera),
      scene_origin_(scene_origin),
      center_x_(shot.width / 2.0 + shot.overscan_in_use()[0]),
      center_y_(shot.height / 2.0 + shot.overscan_in_use()[1]),
      span_(span_of(shot)),
      orthographic_(shot.camera.orthographic_height > 0),
      moves_(shot.camera.motion != CameraMotion{}),
      has_fine_rays_(has_fine_rays),
      still_(view_at(0)) {}

// The shot has been checked only as the shutter opens. Later the camera may be at the point that it
// looks at, or look along its `up`, and for that instant any direction will do.
Camera::View Camera::view_at(double time) const {
  const CameraMotion& motion = settings_.motion;
  const Vec3d position = settings_.position + motion.position * time;
  const Vec3d forward =
      normalize_or(settings_.look_at + motion.look_at * time - position, {0, 0, -1});
  const Vec3d up = normalize_or(settings_.up + motion.up * time, {0, 1, 0});
  const Vec3d right = normalize_or(cross(forward, up), {1, 0, 0});
  const double fov = clamp(settings_.fov + motion.fov * time, kLeastFov, kMostFov);
  const double extent =
      orthographic_ ? settings_.orthographic_height : 2 * elementary::tan(radians(fov) / 2);
  return {position - scene_origin_, forward, settings_.mirrored ? -right : right,
          cross(right, forward), extent / span_};
}

Ray Camera::ray(uint32_t pixel_x, uint32_t pixel_y, Vec2f u_filter, Vec2f u_lens,
                float time) const {
  const Vec2f offset = filter_.offset(u_filter);
  const double x = pixel_x + 0.5 + offset.x - center_x_;
  const double y = pixel_y + 0.5 + offset.y - center_y_;
  if (moves_) return ray_of(view_at(time), x, y, u_lens);
  return ray_of(still_, x, y, u_lens);
}

Interval Camera::visible_span(Vec3f direction, float time) const {
  constexpr double kLeastCosine = 1e-9;
  const Vec3d forward = moves_ ? view_at(time).forward : still_.forward;
  const double cosine = max(dot(to_double(direction), forward), kLeastCosine);
  return {to_float(settings_.near_clip / cosine),
          settings_.far_clip > 0 ? to_float(settings_.far_clip / cosine) : kInfinity};
}

inline Ray Camera::ray_of(const View& view, double x, double y, Vec2f u_lens) const {
  const Vec3d on_film = view.right * (x * view.pixel_size) - view.up * (y * view.pixel_size);
  Vec3d origin = orthographic_ ? view.position + on_film : view.position;
  Vec3d direction = orthographic_ ? view.forward : view.forward + on_film;
  if (settings_.lens_radius > 0) {
    const Vec2f on_disk = sample_disk(u_lens);
    const Vec3d on_lens =
        (view.right * double{on_disk.x} + view.up * double{on_disk.y}) * settings_.lens_radius;
    origin += on_lens;
    direction = direction * settings_.focus_distance - on_lens;
  }
  return ray_from(origin, to_float(normalize(direction)), has_fine_rays_);
}

}  // namespace ferry
