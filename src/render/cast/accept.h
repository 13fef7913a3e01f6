#pragma once

#include "render/cast/computed_presence.h"
#include "render/cast/cut_outs.h"
#include "render/cast/hit.h"
#include "render/cast/object_rules.h"
#include "scene/primitives/kinds.h"
#include "scene/resident_region.h"

// This file decides whether a primitive that a ray passes through stops it, for every traversal and
// every kind. The answer is the same in whichever region the two meet.
namespace ferry {

// What a ray is looking for.
struct Query {
  const Ray* ray;              // In the world.
  const ObjectFilter* filter;  // Null if every object counts.
  const RayTraits* traits;
  uint16_t salt;
  GlassPriority within;  // As in LightLabel. A ray that has one has a filter.
  Goal goal;
};

// Where a search has met some primitives.
struct Whereabouts {
  template <typename Kind>
  TriangleId id_of(uint32_t primitive) const {
    const auto& record = Kind::records(*region)[primitive];
    return triangle_id(instance_id, region->surfaces[record.surface].mesh, record.index);
  }
  template <typename Kind>
  uint32_t shape_of(uint32_t primitive) const {
    return Kind::hash(*region, Kind::records(*region)[primitive]);
  }
  template <typename Kind>
  Hit hit_on(uint32_t primitive, float distance, bool needs_shape) const {
    return {id_of<Kind>(primitive),
            distance,
            site,
            primitive,
            instance,
            needs_shape ? shape_of<Kind>(primitive) : Hit().shape,
            Hit::Kind::kPrimitive,
            Primitives::kNumber<Kind>,
            placement,
            true};
  }

  const ResidentRegion* resident;
  const Region* region;  // The resident one's own, or one of its prototypes.
  uint64_t instance_id;  // These two are zero outside any instance.
  NameKey instance_object;
  Site site;  // These three are as in Hit.
  uint32_t instance;
  Hit::Placement placement;
};

// Whether a material is thin-walled glass, as baked or by the shot's overrides. The filter may be
// null.
inline bool is_sheet(const RegionMaterial& material, const ObjectFilter* filter) {
  return material.parameters.thin_walled != 0 || (filter != nullptr && filter->sheets != nullptr &&
                                                  filter->sheets->makes_sheet(material.name));
}
// The same, and mostly without reading the material.
inline bool is_sheet(const Region& region, const RegionSurface& surface,
                     const ObjectFilter* filter) {
  if (filter == nullptr || filter->sheets == nullptr) return region.is_sheet(surface);
  return is_sheet(region.materials[surface.material], filter);
}

template <typename Kind>
[[gnu::noinline, gnu::flatten]] bool is_cut_out(const Query& query, const TriangleRay& object_ray,
                                                const Whereabouts& where, uint32_t primitive,
                                                float distance) {
  const Region& region = *where.region;
  const auto& record = Kind::records(region)[primitive];
  const TextureBinding& cut_out = region.bindings[region.surfaces[record.surface].cut_out];
  float presence = cut_out.strength;
  if (cut_out.texture != 0) {
    const Vec2f uv = Kind::uv(region, record, object_ray.ray, cut_out.uv_set, *query.traits);
    presence = presence_at(uv, cut_out, where.resident->mask(cut_out.texture));
  }
  if (has_computed_presence(region, region.surfaces[record.surface])) [[unlikely]] {
    presence =
        computed_presence<Kind>(region, record, object_ray.ray, *query.traits, distance, presence);
  }
  if (presence >= 1) return false;
  // A walk counts the boundaries that it crosses, so each must be there at every step.
  if (query.traits->walking != Walking::kNo) return !(presence > 0);
  // Neighbours must not each have a chance to stop the ray.
  if (!(presence > 0) || !Kind::owns(region, record, object_ray, *query.traits)) return true;
  const Ray& ray = *query.ray;
  auto words = std::bit_cast<std::array<uint64_t, 3>>(std::array{ray.origin, ray.direction});
  if (is_fine(ray)) words[0] ^= hash_bytes(bytes_of(std::span(&ray.excess, 1)));
  const uint64_t name = where.id_of<Kind>(primitive) ^ uint64_t { query.salt } << 48;
  return !(unit_float(hash_of(words[0], words[1], words[2], name)) < presence);
}

enum class Verdict : uint8_t { kPass, kSheet, kHit };

// The distance is in the world, and `object_ray` is in the space of the primitive. It is always a
// hit if the query has no filter and the surface is not see-through, so a traversal that knows
// those need not ask.
template <typename Kind>
Verdict accept(const Query& query, const TriangleRay& object_ray, const Whereabouts& where,
               uint32_t primitive, float distance) {
  const Region& region = *where.region;
  const RegionSurface& surface = region.surfaces[Kind::records(region)[primitive].surface];
  if (query.filter != nullptr &&
      query.filter->ignores(region.object_of(surface, where.instance_object))) {
    return Verdict::kPass;
  }
  if (query.within != kNoGlassPriority &&
      query.filter->rules->solids().is_outranked(region, surface, query.within)) {
    return Verdict::kPass;
  }
  if (surface.cut_out != RegionSurface::kOpaque &&
      is_cut_out<Kind>(query, object_ray, where, primitive, distance)) {
    return Verdict::kPass;
  }
  const bool is_dimmed = query.goal == Goal::kAnyHit && is_sheet(region, surface, query.filter);
  return is_dimmed ? Verdict::kSheet : Verdict::kHit;
}

}  // namespace ferry
