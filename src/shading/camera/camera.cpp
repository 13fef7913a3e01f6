#include "shading/camera/camera.h"

#include "base/sampling/warp.h"
#include "shading/camera/camera_matrices.h"

namespace ferry {
namespace {

constexpr double kLeastFocus = 1e-12;

// The side of the frame, in heights of a pixel, that the field of view or the orthographic height
// spans.
double span_of(const CameraSettings& camera, uint32_t columns, uint32_t rows) {
  using enum CameraSettings::FovAxis;
  const double width = columns * camera.pixel_aspect;
  const bool horizontal =
      camera.fov_axis == kHorizontal || (camera.fov_axis == kShorter && width < rows);
  return horizontal && camera.orthographic_height == 0 ? width : rows;
}

}  // namespace

CameraMatrices camera_matrices(const CameraSettings& camera, uint32_t width, uint32_t height) {
  using Row = std::array<double, 4>;
  constexpr Row kOne = {0, 0, 0, 1};
  constexpr double kUsualNear = 0.01;  // A matrix with none would have no inverse.
  const auto along = [&](Vec3d axis) {
    return Row{axis.x, axis.y, axis.z, -dot(axis, camera.position)};
  };
  const auto mixed = [](const Row& one, double share, const Row& other, double its_share) {
    Row sum{};
    for (size_t i = 0; i < sum.size(); ++i) sum[i] = one[i] * share + other[i] * its_share;
    return sum;
  };
  const Vec3d forward = normalize_or(camera.look_at - camera.position, {0, 0, -1});
  const Vec3d right = normalize_or(cross(forward, camera.up), {1, 0, 0});
  const Row x = along(camera.mirrored ? -right : right);
  const Row y = along(cross(right, forward));
  const Row z = along(forward);

  const bool is_flat = camera.orthographic_height > 0;
  const double extent =
      is_flat ? camera.orthographic_height : 2 * elementary::tan(radians(camera.fov) / 2);
  const double across = span_of(camera, width, height) / (width * camera.pixel_aspect);
  const double down = span_of(camera, width, height) / height;
  const Row& w = is_flat ? kOne : z;
  const double near = camera.near_clip > 0 || is_flat ? camera.near_clip : kUsualNear;
  const double depth_scale =
      camera.far_clip > near ? (is_flat ? 1 : camera.far_clip) / (camera.far_clip - near) : 1;
  return {.to_camera = {x, y, z, kOne},
          .to_ndc = {mixed(x, across / extent, w, 0.5 - camera.shift[0] * across),
                     mixed(y, -down / extent, w, 0.5 + camera.shift[1] * down),
                     mixed(z, depth_scale, kOne, -near * depth_scale), w}};
}

Camera::Camera(const Shot& shot, Vec3d scene_origin, bool has_fine_rays)
    : filter_(shot.filter),
      settings_(shot.camera),
      scene_origin_(scene_origin),
      center_x_(shot.width / 2.0 + shot.overscan_in_use()[0]),
      center_y_(shot.height / 2.0 + shot.overscan_in_use()[1]),
      span_(span_of(shot.camera, shot.width, shot.height)),
      orthographic_(shot.camera.orthographic_height > 0),
      moves_(shot.camera.motion != CameraMotion{}),
      has_fine_rays_(has_fine_rays),
      still_(view_at(0)),
      footprint_(to_float(min(still_.pixel_size.x, still_.pixel_size.y))) {}

// The shot has been checked only as the shutter opens. Later the camera may be at the point that it
// looks at, or look along its `up`, and for that instant any direction will do.
Camera::View Camera::view_at(double time) const {
  const CameraChange change = settings_.motion.at(time);
  const Vec3d position = settings_.position + change.position;
  const Vec3d forward = normalize_or(settings_.look_at + change.look_at - position, {0, 0, -1});
  const Vec3d up = normalize_or(settings_.up + change.up, {0, 1, 0});
  const Vec3d right = normalize_or(cross(forward, up), {1, 0, 0});
  const double fov = clamp(settings_.fov + change.fov, kLeastFov, kMostFov);
  const double extent = orthographic_ ? settings_.orthographic_height + change.orthographic_height
                                      : 2 * elementary::tan(radians(fov) / 2);
  const double aspect = settings_.pixel_aspect;
  return {.position = position - scene_origin_,
          .forward = forward,
          .right = settings_.mirrored ? -right : right,
          .up = cross(right, forward),
          .pixel_size = {extent / span_ * aspect, extent / span_},
          .center = {center_x_ - (settings_.shift[0] + change.shift[0]) * span_ / aspect,
                     center_y_ + (settings_.shift[1] + change.shift[1]) * span_},
          .lens_radius = settings_.lens_radius + change.lens_radius,
          .focus_distance = max(settings_.focus_distance + change.focus_distance, kLeastFocus)};
}

Ray Camera::ray(uint32_t pixel_x, uint32_t pixel_y, Vec2f u_filter, Vec2f u_lens,
                float time) const {
  const Vec2<double> pixel{static_cast<double>(pixel_x), static_cast<double>(pixel_y)};
  if (moves_) return ray_of(view_at(time), pixel, u_filter, u_lens);
  return ray_of(still_, pixel, u_filter, u_lens);
}

[[gnu::flatten]] RayOf<Floats> Camera::rays(Words pixel_x, Words pixel_y, WideVec2 u_filter,
                                            WideVec2 u_lens) const {
  return ray_of(still_, {to_double(pixel_x), to_double(pixel_y)}, u_filter, u_lens);
}

// In pixels, to the right and up from the axis of the lens, so that no overscan changes its bits.
Vec2<double> Camera::place_of(const View& view, Vec3d point) const {
  const Vec3d offset = point - view.position;
  const double depth = orthographic_ ? 1 : dot(offset, view.forward);
  return {dot(offset, view.right) / (depth * view.pixel_size.x),
          dot(offset, view.up) / (depth * view.pixel_size.y)};
}

Vec2f Camera::pace_of(Vec3d point, Vec3f velocity, float time) const {
  constexpr double kStep = 0x1p-16;
  constexpr double kFastest = 1e6;
  const auto place_after = [&](double step) {
    const Vec3d moved = point + to_double(velocity) * step;
    if (!moves_) return place_of(still_, moved);
    const auto shift = settings_.motion.at(time + step).shift;
    return place_of(view_at(time + step), moved) -
           Vec2<double>{shift[0] / settings_.pixel_aspect, shift[1]} * span_;
  };
  const Vec2<double> pace = (place_after(kStep) - place_after(0)) * (1 / kStep);
  return {to_float(clamp(pace.x, -kFastest, kFastest)),
          to_float(clamp(pace.y, -kFastest, kFastest))};
}

double Camera::cosine_to_view(Vec3f direction, float time) const {
  constexpr double kLeastCosine = 1e-9;
  const Vec3d forward = moves_ ? view_at(time).forward : still_.forward;
  return max(dot(to_double(direction), forward), kLeastCosine);
}

Interval Camera::visible_span(Vec3f direction, float time) const {
  const double cosine = cosine_to_view(direction, time);
  return {to_float(settings_.near_clip / cosine),
          settings_.far_clip > 0 ? to_float(settings_.far_clip / cosine) : kInfinity};
}

template <Real T>
RayOf<T> Camera::ray_of(const View& view, Vec2<DoubleOf<T>> pixel, Vec2<T> u_filter,
                        Vec2<T> u_lens) const {
  using Double = DoubleOf<T>;
  const auto as_wide = [](Vec3d v) { return Vec3<Double>{v.x, v.y, v.z}; };
  const auto [position, forward, right, up] = std::array{
      as_wide(view.position), as_wide(view.forward), as_wide(view.right), as_wide(view.up)};
  const Vec2<T> offset = filter_.offset(u_filter);
  const Vec3<Double> on_film =
      right * ((pixel.x + 0.5 + to_double(offset.x) - view.center.x) * view.pixel_size.x) -
      up * ((pixel.y + 0.5 + to_double(offset.y) - view.center.y) * view.pixel_size.y);
  Vec3<Double> origin = orthographic_ ? position + on_film : position;
  Vec3<Double> direction = orthographic_ ? forward : forward + on_film;
  if (view.lens_radius > 0) {
    const Vec2<T> on_disk = sample_disk(u_lens);
    const Vec3<Double> on_lens =
        (right * to_double(on_disk.x) + up * to_double(on_disk.y)) * Double(view.lens_radius);
    origin += on_lens;
    direction = direction * Double(view.focus_distance) - on_lens;
  }
  return ray_from(origin, to_float(normalize(direction)), has_fine_rays_);
}

}  // namespace ferry
