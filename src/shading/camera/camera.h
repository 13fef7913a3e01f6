#pragma once

#include "geometry/ray.h"
#include "geometry/slab.h"
#include "shading/camera/pixel_filter.h"
#include "shading/shot/shot.h"

namespace ferry {

// A thin lens behind an importance-sampled pixel filter, so that a sample belongs to one pixel and
// has weight one.
class Camera {
 public:
  // Rays are in scene space, whose zero is at `scene_origin` in the shot's coordinates.
  Camera(const Shot& shot, Vec3d scene_origin, bool has_fine_rays = false);

  bool moves() const { return moves_; }

  // The direction has unit length. `time` runs from 0 to 1 while the shutter is open.
  Ray ray(uint32_t pixel_x, uint32_t pixel_y, Vec2f u_filter, Vec2f u_lens, float time = 0) const;
  // The same for eight, of a camera that stands still.
  RayOf<Floats> rays(Words pixel_x, Words pixel_y, WideVec2 u_filter, WideVec2 u_lens) const;

  // How fast a point of scene space crosses the frame, to the right and up, in pixels. Both that
  // and its velocity are for the whole of the time from 0 to 1.
  Vec2f pace_of(Vec3d point, Vec3f velocity, float time) const;

  bool clips() const { return settings_.near_clip > 0 || settings_.far_clip > 0; }
  // How far from the lens a ray of that direction meets the near plane and the far one.
  Interval visible_span(Vec3f direction, float time = 0) const;

  // How much nearer a point in that direction is along the view than along its ray.
  double cosine_to_view(Vec3f direction, float time = 0) const;

  // A pixel's footprint is pixel_width() + pixel_spread() * distance across.
  float pixel_width() const { return orthographic_ ? footprint_ : 0; }
  float pixel_spread() const { return orthographic_ ? 0 : footprint_; }

 private:
  // The camera at one time.
  struct View {
    Vec3d position;
    Vec3d forward;
    Vec3d right;
    Vec3d up;
    Vec2<double> pixel_size;  // On a plane one unit in front of the lens.
    Vec2<double> center;      // Where the view's axis is, in pixels.
    double lens_radius;
    double focus_distance;
  };

  View view_at(double time) const;
  Vec2<double> place_of(const View& view, Vec3d point) const;
  template <Real T>
  RayOf<T> ray_of(const View& view, Vec2<DoubleOf<T>> pixel, Vec2<T> u_filter,
                  Vec2<T> u_lens) const;

  PixelFilterSampler filter_;
  CameraSettings settings_;
  Vec3d scene_origin_;
  double center_x_;  // Of the frame, in pixels.
  double center_y_;
  double span_;  // How many heights of a pixel the field of view covers.
  bool orthographic_;
  bool moves_;
  bool has_fine_rays_;
  View still_;       // As the shutter opens.
  float footprint_;  // A pixel's shorter side, as the shutter opens.
};

}  // namespace ferry
