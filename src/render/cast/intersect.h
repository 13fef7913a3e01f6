#pragma once

#include "render/cast/carried_instances.h"
#include "render/frame.h"
#include "render/path/path.h"
#include "scene/resident_region.h"

// This file has the stages that find what a ray meets. A ray may visit its sites in any order, and
// any of them again, without changing the outcome.
namespace ferry {

// Tests the shot's own lights, once the scene has given its hit. A light that `hit` would not have
// shaded replaces it.
Hit with_shot_lights(const Frame& frame, const Ray& ray, const Hit& hit,
                     RayKind kind = RayKind::kSpread, LinkMask unlinked = 0);

// Whether a shadow ray that met `hit` in the scene comes to the end of its leg. If it met sheets of
// glass, its light has yet to be dimmed by them.
inline bool arrives(const Frame& frame, const ShadowRay& shadow, const Hit& hit) {
  if (hit.is_triangle() || (shadow.is_stepping() && hit.site == Hit::kSheets)) return false;
  const auto [ray, distance] = shadow.leg();
  return !frame.lights.occludes(ray, distance) ||
         !frame.objects.shot_lights_block(shadow.label.blockers);
}

// A hash of all that a triangle has at its corners, which is the same in every region that holds
// it.
inline uint32_t shape_of(const Region& region, const RegionTriangle& triangle) {
  uint64_t hash = 0;
  const auto add = [&](uint64_t word) { hash = std::rotl((hash ^ word) * 0x9e3779b97f4a7c15, 29); };
  for (const uint32_t vertex : triangle.vertices) {
    for (const uint64_t word : std::bit_cast<std::array<uint64_t, 2>>(region.vertices[vertex]))
      add(word);
    // A region leaves out coordinates that are all zero, of either sign.
    for (const std::span<const Vec2f> uvs : {region.uvs, region.second_uvs})
      add(uvs.empty() ? 0 : std::bit_cast<uint64_t>(uvs[vertex] + Vec2f{}));
  }
  return static_cast<uint32_t>(scramble(hash));
}

// One site, with its region in memory.
struct SiteGeometry {
  Site site;
  const CarriedInstance*
      instance;  // The one that was hit, if the region is a part. Otherwise null.
  const ResidentRegion& region;
};

// Whether a ray passes through a triangle that has a cut-out. The answer is the same in whichever
// region the two meet. `geometry` is that of the resident region, or of one of its prototypes.
bool is_cut_out(const ResidentRegion& resident, const Region& geometry,
                const RegionTriangle& triangle, TriangleId id, const Ray& world_ray,
                const TriangleRay& object_ray, uint16_t salt);

// Whether a surface is thin-walled glass, as baked or by the shot's overrides. The filter may be
// null.
inline bool is_sheet(const Region& region, const RegionSurface& surface,
                     const ObjectFilter* filter) {
  return region.is_sheet(surface) ||
         (filter != nullptr && filter->sheets != nullptr &&
          filter->sheets->makes_sheet(region.materials[surface.material].name));
}

// Searches one region of the world, and replaces `hit` if the region has a lesser or equal one. It
// leaves out the instances of cut prototypes, which need other regions.
void intersect(const SiteGeometry& geometry, const TriangleRay& ray, Hit& hit);

}  // namespace ferry
