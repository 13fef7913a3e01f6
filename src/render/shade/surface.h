#pragma once

#include "base/math/lanes.h"
#include "render/cast/accept.h"
#include "render/cast/intersect.h"

namespace ferry {

using WideRay = RayOf<Floats>;
using SurfacePoints = SurfacePointOf<Floats>;

inline WideRay widen(const Ray& ray) {
  return {widen(ray.origin), widen(ray.direction), widen(ray.excess)};
}
inline Ray in_lane(const WideRay& rays, int lane) {
  return {in_lane(rays.origin, lane), in_lane(rays.direction, lane), in_lane(rays.excess, lane)};
}
// The same, in place. A ray that was built apart and then copied would stall on its narrow stores.
inline void copy_lane(const WideRay& rays, int lane, Ray& ray) {
  ray.origin = in_lane(rays.origin, lane);
  ray.direction = in_lane(rays.direction, lane);
  ray.excess = in_lane(rays.excess, lane);
}

// Where the primitive of a hit lies in memory.
struct HitPrimitive {
  HitPrimitive() = default;
  // `hit` must have been found in this geometry.
  HitPrimitive(const SiteGeometry& geometry, const Hit& hit, const RayTraits& of_ray = {});

  template <typename Kind>
  bool is() const {
    return kind == Primitives::kNumber<Kind>;
  }
  template <typename Kind>
  [[gnu::always_inline]] decltype(auto) as() const {
    return Kind::records(*region)[number];
  }
  const RegionSurface& surface() const {
    return known_surface != nullptr ? *known_surface : find_surface();
  }
  const RegionSurface& find_surface() const;

  const Region* region;
  const Pose* pose;                              // Null unless it is in an instance.
  const Flow* flow;                              // Null unless that is carried.
  Vec3f excess;                                  // Of that instance.
  uint32_t number;                               // As in Hit::primitive.
  uint32_t kind;                                 // Its number in Primitives.
  RayTraits traits;                              // Of the ray that hit it.
  const RegionSurface* known_surface = nullptr;  // A packed triangle's takes some decoding.
  const uint64_t* instance_id;                   // Only with a pose.
};

// Whose surfaces are fetched from memory together.
inline constexpr size_t kPacketsAtOnce = 8;

// Prefetches everything that Surfaces will read of these primitives, which are of one kind.
void prefetch_surfaces(std::span<PerLane<HitPrimitive>> packets);

// One set of texture coordinates at eight hits, and how they change over the surface.
struct UvPoints {
  WideVec2 uv;
  WideVec3 u_gradient;
  WideVec3 v_gradient;
};

// As in CurveSurface.
struct Fibres {
  WideVec3 tangent;
  WideVec3 round_normal;
};

// Eight hits on primitives of one kind, brought into the world. Each is worked out afresh from the
// ray and the primitive, so it does not depend on which region found the hit.
struct Surfaces {
  // The primitives must outlive it. `needs_extras` is for a shot that gives extras to any material.
  Surfaces(const PerLane<HitPrimitive>& primitives, const WideRay& rays, AnchorGrid grid = {},
           bool needs_extras = false);

  // These two give the defaults for a lane whose region is not extended.
  SurfaceExtras extras(int lane) const;
  // Whether it is a flat curve or a ribbon, or a triangle that stands for one.
  bool is_strip(int lane) const;
  TextureMath math(int lane, const TextureBinding& binding) const;
  // Stands for the object that the lane's hit would be of, if no instance placed it.
  uint32_t body(int lane) const;

  const PerLane<HitPrimitive>& hits;
  bool has_extras;  // If not, every lane has the defaults.

  SurfacePoints point;     // Its normal faces outside.
  WideVec3 smooth_normal;  // Also outside.
  // How far outside the flat triangle the curved surface lies that its vertex normals imply. It is
  // negative where that surface is concave.
  Floats bulge;
  UvPoints uvs;                        // Worked out only if some lane has textures or extras.
  std::optional<UvPoints> second_uvs;  // Only with `has_extras`.
  std::optional<Fibres> fibres;        // Only on curves.
  PerLane<const RegionMaterial*> materials;
  PerLane<NameKey> objects;
  PerLane<std::span<const TextureBinding>> bindings;
};

// What the primitives' own space asks of a clearance.
struct OwnClearance {
  Floats whole;     // For a plain ray.
  Floats for_size;  // The part of that which is due to their sizes.
  Floats size;
};

// Each kind of primitive has one, which works in the space of the regions' own numbers, as the rays
// are. It fills in the point, the smooth normal, the bulge and, if asked, the coordinates.
OwnClearance find_local(Triangles, const WideRay& rays, bool needs_uvs, Surfaces& surfaces);
OwnClearance find_local(CurveSegments, const WideRay& rays, bool needs_uvs, Surfaces& surfaces);
OwnClearance find_local(MovingTriangles, const WideRay& rays, bool needs_uvs, Surfaces& surfaces);

}  // namespace ferry
