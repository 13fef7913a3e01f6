#pragma once

#include "geometry/ray.h"
#include "shading/pixel_filter.h"
#include "shading/shot.h"

namespace ferry {

// A thin lens behind an importance-sampled pixel filter, so that a sample belongs to one pixel and
// has weight one.
class Camera {
 public:
  // Rays are in scene space, whose zero is at `scene_origin` in the shot's coordinates.
  Camera(const Shot& shot, Vec3d scene_origin);

  // The direction has unit length.
  Ray ray(uint32_t pixel_x, uint32_t pixel_y, Vec2f u_filter, Vec2f u_lens) const;

  // A pixel's footprint is pixel_width() + pixel_spread() * distance across.
  float pixel_width() const { return orthographic_ ? static_cast<float>(pixel_size_) : 0; }
  float pixel_spread() const { return orthographic_ ? 0 : static_cast<float>(pixel_size_); }

 private:
  PixelFilterSampler filter_;
  Vec3d position_;
  Vec3d forward_;
  Vec3d right_;
  Vec3d up_;
  double center_x_;  // Of the frame, in pixels.
  double center_y_;
  double lens_radius_;
  double focus_distance_;
  bool orthographic_;
  double pixel_size_;  // On a plane one unit in front of the lens.
};

}  // namespace ferry
