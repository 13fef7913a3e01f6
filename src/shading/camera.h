#pragma once

#include "geometry/ray.h"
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
  float pixel_width() const;
  float pixel_spread() const;
};

}  // namespace ferry
