#include "shading/camera.h"

#include "base/sampling/warp.h"

namespace ferry {
namespace {

double pixel_size_of(const Shot& shot) {
  const CameraSettings& camera = shot.camera;
  if (camera.orthographic_height > 0) return camera.orthographic_height / shot.height;
  using enum CameraSettings::FovAxis;
  const bool horizontal =
      camera.fov_axis == kHorizontal || (camera.fov_axis == kShorter && shot.width < shot.height);
  return 2 * elementary::tan(radians(camera.fov) / 2) / (horizontal ? shot.width : shot.height);
}

}  // namespace

Camera::Camera(const Shot& shot, Vec3d scene_origin)
    : filter_(shot.filter),
      position_(shot.camera.position - scene_origin),
      forward_(normalize(shot.camera.look_at - shot.camera.position)),
      right_(normalize(cross(forward_, normalize(shot.camera.up)))),
      up_(cross(right_, forward_)),
      center_x_(shot.width / 2.0 + shot.overscan_in_use()[0]),
      center_y_(shot.height / 2.0 + shot.overscan_in_use()[1]),
      lens_radius_(shot.camera.lens_radius),
      focus_distance_(shot.camera.focus_distance),
      orthographic_(shot.camera.orthographic_height > 0),
      pixel_size_(pixel_size_of(shot)) {
  if (shot.camera.mirrored) right_ = -right_;
}

Ray Camera::ray(uint32_t pixel_x, uint32_t pixel_y, Vec2f u_filter, Vec2f u_lens) const {
  const Vec2f offset = filter_.offset(u_filter);
  const Vec3d on_film = right_ * ((pixel_x + 0.5 + offset.x - center_x_) * pixel_size_) -
                        up_ * ((pixel_y + 0.5 + offset.y - center_y_) * pixel_size_);
  Vec3d origin = orthographic_ ? position_ + on_film : position_;
  Vec3d direction = orthographic_ ? forward_ : forward_ + on_film;
  if (lens_radius_ > 0) {
    const Vec2f on_disk = sample_disk(u_lens);
    const Vec3d on_lens = (right_ * double{on_disk.x} + up_ * double{on_disk.y}) * lens_radius_;
    origin += on_lens;
    direction = direction * focus_distance_ - on_lens;
  }
  return {to_float(origin), to_float(normalize(direction))};
}

}  // namespace ferry
