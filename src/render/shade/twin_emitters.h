#pragma once

#include "render/shade/surface.h"

// A shadow ray stops short of its emitter by a margin, so nothing that lies in the emitter shades
// it. A path lands on only one surface, and must therefore look for the *twins* of that surface:
// the rows of the light table that lie in it. See journal/bugs/baked-emitters-in-one-place.md.
namespace ferry {

// Where a path has landed.
struct LandingPlace {
  SurfacePoint point;
  const HitPrimitive* primitive = nullptr;  // Null on one of the shot's lights.
  // The next ray may go through the surface.
  bool transmits = false;
  // One of the shot's lights takes the place of whatever lies up to this far in front of it.
  float margin = 0;
};

struct TwinEmitter {
  Emission emission;  // Before its texture.
  LightOrigin origin;
  float clearance = 0;  // The least with which a ray that goes on will not meet it again.
};

// A triangle of the scene that emits.
struct Glow {
  TriangleId id;
  NameKey object;
  Rgb emission;
};

// What a path gets of it, from so far along its ray.
Emission seen_glow(const Frame& frame, const PathRay& path, float distance, const Glow& glow);

// As the ray finds it from where it starts, which may be within a sphere that it has entered.
inline SurfacePoint point_on_light(const Frame& frame, const Ray& ray, const AreaLightHit& light) {
  return frame.lights.surface(receiver_at_start(ray), ray.direction, light).point;
}

// Whether one of the shot's lights lies behind a primitive, or another of them, by more than a
// rounding.
bool hides_shot_light(const Frame& frame, const Ray& ray, const HitPrimitive& primitive,
                      const AreaLightHit& light);
bool hides_shot_light(const Frame& frame, const Ray& ray, const AreaLightHit& first,
                      const AreaLightHit& light);

// The twins that shine toward the path, in an order that depends on the frame alone.
std::vector<TwinEmitter> twin_emitters(const Frame& frame, const PathRay& path, const Hit& hit,
                                       const LandingPlace& place);

}  // namespace ferry
