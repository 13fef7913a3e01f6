#pragma once

#include "geometry/instance.h"
#include "geometry/triangle.h"

// The arithmetic of entering an instance, in registers. Every operation is that of instance.h, in
// the same order, so the bits are too.
namespace ferry {

// Four more bytes must follow it.
inline Float4 load_axes(const Vec3f& v) {
  return _mm_blend_ps(_mm_loadu_ps(&v.x), _mm_setzero_ps(), 8);
}
// This overwrites those.
inline void store_axes(Float4 axes, Vec3f& v) { _mm_storeu_ps(&v.x, axes); }

// A Pose::to_world: the matrix's three columns, and the translation.
struct TransformLanes {
  TransformLanes() = default;
  explicit TransformLanes(const Transform& t)
      : columns{lanes(t.linear.x), lanes(t.linear.y), lanes(t.linear.z)},
        translation(lanes(t.translation)) {}

  static Double4 lanes(Vec3d v) { return _mm256_setr_pd(v.x, v.y, v.z, 0); }
  Double4 vector(Double4 v) const {
    return columns[0] * _mm256_permute4x64_pd(v, 0) + columns[1] * _mm256_permute4x64_pd(v, 0x55) +
           columns[2] * _mm256_permute4x64_pd(v, 0xaa);
  }

  Double4 columns[3];
  Double4 translation;
};

// A pose, and the excess of its position.
struct PoseLanes {
  PoseLanes(const Pose& pose, Float4 its_excess)
      : to_object{load_axes(pose.to_object.x), load_axes(pose.to_object.y),
                  load_axes(pose.to_object.z)},
        position(load_axes(pose.position)),
        excess(its_excess) {}

  // It is that of a nest's member. This takes it from there to the world, by one pose of the nest.
  void put_within(const Pose& nest, const TransformLanes& nest_to_world, bool is_wide) {
    const Double4 exact =
        nest_to_world.translation + nest_to_world.vector(widened(position) - widened(excess));
    position = _mm256_cvtpd_ps(exact);
    excess = is_wide ? _mm256_cvtpd_ps(widened(position) - exact) : _mm_setzero_ps();
    const Float4 x = vector(nest.to_object.x), y = vector(nest.to_object.y);
    to_object[2] = vector(nest.to_object.z);
    to_object[0] = x;
    to_object[1] = y;
  }

  Ray in_object_space(const TriangleRay& ray) const {
    const Float4 direction = vector(ray.ray.direction);
    const __m128i bits = _mm_castps_si128(ray.excess);
    if (_mm_testz_si128(bits, bits) != 0) {
      return {axes(vector(axes(ray.slab.origin - position))), axes(direction)};
    }
    TransformLanes exact;
    for (int axis = 0; axis < 3; ++axis) exact.columns[axis] = widened(to_object[axis]);
    const Double4 start = exact.vector(widened(ray.slab.origin) - widened(position) -
                                       (widened(ray.excess) - widened(excess)));
    const Float4 origin = _mm256_cvtpd_ps(start);
    return {axes(origin), axes(direction), axes(-_mm256_cvtpd_ps(start - widened(origin)))};
  }

  // It overwrites the pose's object.
  void store(Pose& pose) const {
    store_axes(to_object[0], pose.to_object.x);
    store_axes(to_object[1], pose.to_object.y);
    store_axes(to_object[2], pose.to_object.z);
    store_axes(position, pose.position);
  }

  Float4 to_object[3];
  Float4 position;
  Float4 excess;

 private:
  static Vec3f axes(Float4 v) { return {v[0], v[1], v[2]}; }
  static Double4 widened(Float4 v) { return _mm256_cvtps_pd(v); }
  Float4 vector(const Vec3f& v) const {
    return to_object[0] * v.x + to_object[1] * v.y + to_object[2] * v.z;
  }
};

}  // namespace ferry
