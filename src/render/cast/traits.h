#pragma once

#include "render/frame.h"
#include "render/path/path.h"
#include "scene/primitives/leaf_ray.h"

namespace ferry {

inline RayTraits traits_of(const Frame& frame, RayKey key, const Ray& ray) {
  if (!frame.has_ray_traits) return {};
  const auto [x, y] = frame.sampler_pixel(key.pixel);
  const auto [a, b, c] =
      std::bit_cast<std::array<uint64_t, 3>>(std::array{ray.origin, ray.direction});
  const uint64_t sample = uint64_t{key.sample} << 32 | uint32_t{y} << 16 | x;
  return {.seed = hash_of(frame.shot.seed, sample, a, b, c), .time = frame.time_of(key)};
}

inline RayTraits traits_of(const Frame& frame, const PathRay& path) {
  RayTraits traits = traits_of(frame, path.key, path.ray);
  traits.leaves_fibre = path.leaves_fibre;
  traits.needs_flow = frame.shot.aovs.has_motion() && path.bounce == 0;
  if (path.role == PathRay::Role::kWalk)
    traits.walking = path.walk.is(WalkState::kAlone) ? Walking::kAlone : Walking::kInSolid;
  traits.seed += path.crossings;  // A short step may leave the origin where it was.
  // A ray that is retraced has been dimmed by the volumes already.
  if (path.role != PathRay::Role::kRetrace) traits.overrides = &frame.materials;
  return traits;
}

inline RayTraits traits_of(const Frame& frame, const ShadowRay& shadow) {
  RayTraits traits = traits_of(frame, shadow.key, shadow.leg().ray);
  traits.leaves_fibre = shadow.leaves_fibre;
  traits.has_threads_apart = !shadow.label.is_indirect;
  if (!shadow.is_stepping()) traits.overrides = &frame.materials;
  return traits;
}

}  // namespace ferry
