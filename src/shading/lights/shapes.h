#pragma once

#include "geometry/triangle.h"
#include "shading/lights/emitter_bounds.h"
#include "shading/lights/light_sample.h"

// The shapes that emit, in scene space. Each can be aimed at, and be hit.
//
// A shadow ray stops short of a shape by a margin that covers every rounding between here and the
// hit test. A receiver within twice that margin of the surface, such as one that lies on it, gets
// no sample and a pdf of zero, which leaves that light to BSDF rays.
namespace ferry {

struct ShapeSample {
  Vec3f direction;
  float distance;  // Short of the surface.
  float pdf;       // Over solid angle.
};

// Seen from outside it is sampled by its cone, and from inside by the receiver's facing lobe.
struct EmitterSphere {
  Vec3d center;
  double radius;

  std::optional<ShapeSample> sample(const Receiver& receiver, Vec2f u, bool two_sided) const;
  float pdf(const Receiver& receiver, Vec3f direction, float distance) const;
  EmitterBounds bounds(bool two_sided) const;  // For a radiance of one.

  Box box() const;
  std::optional<float> intersect(const Ray& ray) const;
  SurfacePoint surface(const Ray& ray) const;  // Of a ray that hits.
};

// Sampled by area.
struct EmitterDisk {
  Vec3d center;
  Vec3f normal;
  float radius;

  std::optional<ShapeSample> sample(const Receiver& receiver, Vec2f u, bool two_sided) const;
  float pdf(const Receiver& receiver, Vec3f direction, float distance) const;
  EmitterBounds bounds(bool two_sided) const;

  Box box() const;
  std::optional<float> intersect(const Ray& ray) const;
  SurfacePoint surface(const Ray& ray) const;
};

// Sampled by solid angle where it is near, and by area, which is quicker, where it is not.
struct EmitterTriangle {
  Corners corners;

  std::optional<ShapeSample> sample(const Receiver& receiver, Vec2f u, bool two_sided) const;
  float pdf(const Receiver& receiver, Vec3f direction, float distance) const;
  EmitterBounds bounds(bool two_sided) const;

  Box box() const { return own_box(corners); }
  std::optional<float> intersect(const Ray& ray) const;
  SurfacePoint surface(const Ray& ray) const;
};

// `reach` bounds the size of each coordinate of the shape, and `offset` leads to it from the
// receiver. The margin is the same in all directions because a baked triangle may really be an
// instance, which is hit in its own turned and rounded space.
inline double shadow_margin(Vec3d reach, Vec3d offset) {
  return dot(reach, Vec3d{1, 1, 1}) * 0x1p-22 + dot(abs(offset), Vec3d{1, 1, 1}) * 0x1p-20;
}

}  // namespace ferry
