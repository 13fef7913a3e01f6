#pragma once

#include "geometry/triangle.h"
#include "shading/lights/emitter_bounds.h"
#include "shading/lights/light_sample.h"

// The shapes that emit, each about its anchor. Each can be aimed at, and be hit.
//
// A shadow ray stops short of a shape by a margin that covers every rounding between here and the
// hit test. A receiver within twice that margin of the surface, such as one that lies on it, gets
// no sample and a pdf of zero, which leaves that light to BSDF rays. `shadow_distance` says where a
// shadow ray would stop, for a ray that hits the shape at a given distance. `solid_angle` is
// roughly how large a shape looks from outside.
namespace ferry {

template <Real T>
struct ShapeSampleOf {
  Vec3<T> direction;
  T distance;  // Short of the surface.
  T pdf;       // Over solid angle.
};
using ShapeSample = ShapeSampleOf<float>;

// Seen from outside it is sampled by its cone, and from inside by the receiver's facing lobe.
struct EmitterSphere {
  Vec3d center;
  double radius;
  float anchor_margin = 0;

  // Of a sphere in each lane. Where there is no sample the pdf is zero.
  static ShapeSampleOf<Floats> sample(const PerLane<const EmitterSphere*>& spheres,
                                      const Receivers& receivers, WideVec2 u, Mask two_sided);
  float pdf(const Receiver& receiver, Vec3f direction, float distance) const;
  double solid_angle(Vec3f eye) const;
  EmitterBounds bounds(bool two_sided) const;  // For a radiance of one.

  float shadow_distance(const Ray& ray, float distance) const;
  Box box() const;
  std::optional<float> intersect(const Ray& ray) const;
  SurfacePoint surface(const Ray& ray) const;  // Of a ray that hits.
};

// Sampled by area.
struct EmitterDisk {
  Vec3d center;
  Vec3f normal;
  float radius;
  float anchor_margin = 0;

  std::optional<ShapeSample> sample(const Receiver& receiver, Vec2f u, bool two_sided) const;
  float pdf(const Receiver& receiver, Vec3f direction, float distance) const;
  double solid_angle(Vec3f eye) const;
  EmitterBounds bounds(bool two_sided) const;

  float shadow_distance(const Ray& ray, float distance) const;
  Box box() const;
  std::optional<float> intersect(const Ray& ray) const;
  SurfacePoint surface(const Ray& ray) const;
};

// Sampled by solid angle where it is near, and by area, which is quicker, where it is not.
struct EmitterTriangle {
  Corners corners;
  float anchor_margin = 0;
  float own_slack = 0;  // It too is added to the margin.

  // Of a triangle in each of `lanes`. Where there is no sample the pdf is zero. `slack` is added to
  // the margin.
  static ShapeSampleOf<Floats> sample(Mask lanes, const PerLane<const Corners*>& triangles,
                                      const Receivers& receivers, WideVec2 u, Mask two_sided,
                                      Floats slack = 0, Floats anchor_margin = 0);
  float pdf(const Receiver& receiver, Vec3f direction, float distance, float slack = 0) const;
  double solid_angle(Vec3f eye) const;
  EmitterBounds bounds(bool two_sided) const;

  float shadow_distance(const Ray& ray, float distance) const;
  Box box() const { return own_box(corners); }
  std::optional<float> intersect(const Ray& ray) const;
  SurfacePoint surface(const Ray& ray) const;
};

// The margin that a shape at this anchor would need if it were kept about zero.
template <Real T>
T margin_of_anchor(Vec3<T> anchor) {
  return (abs(anchor.x) + abs(anchor.y) + abs(anchor.z)) * 0x1p-22f;
}

// The wall that a light lies in may be in floats about zero, though the light has an anchor. So the
// light keeps its anchor's margin, up to this share of its distance, which is too little to show.
inline constexpr float kUnseenMargin = 0x1p-13f;

// `reach` bounds the size of each coordinate of the shape, and `offset` leads to it from the
// receiver. The margin is the same in all directions because a baked triangle may really be an
// instance, which is hit in its own turned and rounded space.
template <Real T>
T shadow_margin(Vec3<T> reach, Vec3<T> offset, T anchor_margin) {
  const auto sum = [](Vec3<T> v) { return v.x + v.y + v.z; };
  return sum(reach) * 0x1p-22 + sum(abs(offset)) * 0x1p-20 +
         min(anchor_margin, sum(abs(offset)) * T(kUnseenMargin));
}

}  // namespace ferry
