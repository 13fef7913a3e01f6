#pragma once

#include "render/cast/accept.h"
#include "render/cast/cursor.h"
#include "render/cast/traits.h"

namespace ferry {

// One ray's search of the scene: the input of a caster, which it updates with the result.
struct Cast {
  static Cast of_path(const Ray& ray, const Hit& so_far, Cursor cursor = {}) {
    return {ray, so_far, cursor, Goal::kClosestHit};
  }
  // Sheets of glass do not block it, and only mark its hit: see panes.h.
  static Hit met_by(const ShadowRay& shadow) {
    const Hit::Kind met = shadow.met_sheets ? Hit::Kind::kSheets : Hit::Kind::kNothing;
    return {.distance = shadow.leg().distance, .primitive = shadow.cut_threads, .kind = met};
  }
  static Cast of_shadow(const ShadowRay& shadow, Cursor cursor = {}) {
    return {shadow.leg().ray, met_by(shadow), cursor, Goal::kAnyHit};
  }
  // These two also pass through the objects that the frame's shot hides from such a ray.
  static Cast of_path(const Frame& frame, const PathRay& path, const Hit& so_far,
                      Cursor cursor = {}) {
    Cast cast{path.ray,          so_far,  cursor,
              Goal::kClosestHit, false,   frame.salt_of(path.key.sample),
              kNoGlassPriority,  nullptr, traits_of(frame, path)};
    if (path.role == PathRay::Role::kPath) {
      cast.filter = frame.objects.filter_for(
          path.caught, frame.objects.sight_filter(path.sight(), path.may_fork()));
    } else if (path.role == PathRay::Role::kWalk) {
      cast.hit.distance = min(cast.hit.distance, path.walk.reach());
    } else {
      cast.within = path.retrace.label.within;
      cast.filter = frame.objects.filter_for(
          path.caught, frame.objects.shadow_filter(path.retrace.label.blockers, cast.within));
    }
    return cast;
  }
  static Cast of_shadow(const Frame& frame, const ShadowRay& shadow, Cursor cursor = {}) {
    return {
        shadow.leg().ray,
        met_by(shadow),
        cursor,
        Goal::kAnyHit,
        true,
        frame.salt_of(shadow.key.sample),
        shadow.label.within,
        frame.objects.filter_for(
            shadow.caught, frame.objects.shadow_filter(shadow.label.blockers, shadow.label.within)),
        traits_of(frame, shadow)};
  }

  Query query() const { return {&ray, filter, &traits, salt, within, goal}; }

  Ray ray;
  Hit hit;
  // On input, where to resume the search, or no site to begin it. On output, where the search had
  // to stop, or no site if it is complete.
  Cursor cursor;
  Goal goal;
  bool needs_every_id = true;  // Shading reads the id of a final hit only if that may emit.
  uint16_t salt = 0;
  GlassPriority within = kNoGlassPriority;  // As in Query.
  const ObjectFilter* filter = nullptr;     // Null if every object counts.
  RayTraits traits{};
};

}  // namespace ferry
