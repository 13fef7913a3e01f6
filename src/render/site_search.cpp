#include "render/site_search.h"

namespace ferry {

void SiteSearch::start(const SiteGeometry& geometry, const TriangleRay& ray, Goal goal, Hit& hit) {
  const Region& region = geometry.region.geometry();
  site_ = geometry.site;
  goal_ = goal;
  resident_ = &geometry.region;
  world_ray_ = &ray;
  hit_ = &hit;
  has_instances_ = geometry.instance == nullptr && !region.instance_nodes.empty();
  walk_.clear();
  if (geometry.instance != nullptr) return enter_instance(*geometry.instance, region, Hit::kNone);

  walk_.begin_tree(!has_instances_);
  inside_ = {0, kInfinity};
  instance_id_ = 0;
  instance_place_ = Hit::kNone;
  enter_triangles(region, ray, false);
}

bool SiteSearch::turn_among_instances() {
  const Region& region = resident_->geometry();
  if (leaf_limit_ != 0) {
    ray_ = world_ray_;
    nodes_ = region.instance_nodes.data();
    leaf_limit_ = 0;
    limit_ = hit_->distance;
    return false;
  }
  if (at_.bits == BvhWalk::kEnd.bits) return true;
  const Instance& instance = region.instances[at_.index()];
  enter_instance(instance, resident_->prototype(instance.prototype), at_.index());
  return false;
}

void SiteSearch::enter_instance(const Instance& instance, const Region& prototype, uint32_t place) {
  inside_ = world_ray_->slab.cross(instance.bounds);
  instance_id_ = instance.id;
  instance_place_ = place;
  object_ray_ = TriangleRay(instance.in_object_space(world_ray_->ray));
  enter_triangles(prototype, object_ray_, inside_.near > min(inside_.far, hit_->distance));
}

void SiteSearch::enter_triangles(const Region& region, const TriangleRay& ray, bool is_missed) {
  region_ = &region;
  ray_ = &ray;
  nodes_ = region.triangle_nodes.data();
  triangles_ = region.triangles.data();
  vertices_ = region.vertices.data();
  leaf_limit_ = kMaxLeafItems;
  limit_ = inside_.unclamped_limit(hit_->distance);
  walk_.begin_tree(is_missed || region.triangle_nodes.empty());
}

bool SiteSearch::offer(const Candidate& candidate) {
  const float distance = inside_.clamp(candidate.distance);
  const RegionTriangle& triangle = triangles_[candidate.triangle];
  const RegionSurface& surface = region_->surfaces[triangle.surface];
  const TriangleId id = triangle_id(instance_id_, surface.mesh, triangle.index);
  if (distance >= hit_->distance &&
      (distance > hit_->distance || goal_ == Goal::kAnyHit || id > hit_->id)) {
    return false;
  }
  if (surface.cut_out != RegionSurface::kOpaque &&
      is_cut_out(triangle, region_->bindings[surface.cut_out], id)) {
    return false;
  }
  *hit_ = {id, distance, site_, candidate.triangle, instance_place_};
  if (goal_ == Goal::kAnyHit) return true;

  // The limit is never less than the distance, so it serves for the tree of instances as well.
  limit_ = inside_.unclamped_limit(distance);
  walk_.cut_at(limit_);
  return false;
}

// The draw is the same for this ray and triangle, in whichever region they meet.
bool SiteSearch::is_cut_out(const RegionTriangle& triangle, const TextureBinding& cut_out,
                            TriangleId id) const {
  float presence = cut_out.strength;
  if (cut_out.texture != 0) {
    const Vec2f uv =
        interpolate(region_->corner_uvs(triangle),
                    to_float(barycentric_weights(ray_->ray, region_->corners(triangle))));
    presence *= resident_->mask(cut_out.texture)
                    .coverage(cut_out.transform.point(uv), cut_out.wrap_u, cut_out.wrap_v);
  }
  const auto words = std::bit_cast<std::array<uint64_t, 3>>(world_ray_->ray);
  return !(unit_float(hash_of(words[0], words[1], words[2], id)) < presence);
}

}  // namespace ferry
