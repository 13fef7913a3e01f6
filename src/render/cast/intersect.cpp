#include "render/cast/intersect.h"

#include "render/cast/site_search.h"

namespace ferry {

Hit with_shot_lights(const Frame& frame, const Ray& ray, const Hit& hit, RayKind kind,
                     LinkClass unlinked) {
  const std::optional<AreaLightHit> light =
      frame.lights.intersect(ray, hit.distance, kind, unlinked);
  if (!light) return hit;
  return {light->emitter, light->distance, Hit::kShotLight};
}

bool is_cut_out(const ResidentRegion& resident, const Region& geometry,
                const RegionTriangle& triangle, TriangleId id, const Ray& world_ray,
                const TriangleRay& object_ray, uint16_t salt) {
  const TextureBinding& cut_out = geometry.bindings[geometry.surfaces[triangle.surface].cut_out];
  float presence = cut_out.strength;
  if (cut_out.texture != 0) {
    const Vec2f uv =
        interpolate(geometry.corner_uvs(triangle, cut_out.uv_set),
                    to_float(barycentric_weights(object_ray.ray, geometry.corners(triangle))));
    presence *= resident.mask(cut_out.texture)
                    .coverage(cut_out.transform.point(uv), cut_out.wrap_u, cut_out.wrap_v);
  }
  // Neighbours must not each have a chance to stop the ray.
  if (presence > 0 && presence < 1 && !owns_ray(object_ray, geometry.corners(triangle)))
    return true;
  auto words =
      std::bit_cast<std::array<uint64_t, 3>>(std::array{world_ray.origin, world_ray.direction});
  if (is_fine(world_ray)) words[0] ^= hash_bytes(bytes_of(std::span(&world_ray.excess, 1)));
  return !(unit_float(hash_of(words[0], words[1], words[2], id ^ uint64_t{salt} << 48)) < presence);
}

void intersect(const SiteGeometry& geometry, const TriangleRay& ray, Hit& hit) {
  SiteSearch search;
  search.start(geometry, ray, Goal::kClosestHit, nullptr, hit);
  for (;;) {
    search.advance();
    if (search.is_at_node()) {
      search.open_node();
    } else if (search.is_at_leaf()) {
      for (const int lane : Bits(search.test_edges())) {
        SiteSearch::Candidate candidate;
        if (search.test_box(lane, candidate) && search.test_plane(candidate))
          search.offer(candidate);
      }
    } else if (search.turn()) {
      return;
    }
  }
}

}  // namespace ferry
