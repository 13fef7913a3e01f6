#include "render/site_search.h"

namespace ferry {

void SiteSearch::start(const SiteGeometry& geometry, const TriangleRay& ray, Goal goal, Hit& hit) {
  const Region& region = geometry.region.geometry();
  site_ = geometry.site;
  goal_ = goal;
  resident_ = &geometry.region;
  world_ray_ = &ray;
  hit_ = &hit;
  has_instances_ = geometry.instance == nullptr && !region.instances.empty();
  if (geometry.instance != nullptr) return enter_instance(*geometry.instance, region, Hit::kNone);

  if (has_instances_) instance_walk_.start(region.instance_nodes);
  inside_ = {0, kInfinity};
  instance_id_ = 0;
  instance_place_ = Hit::kNone;
  enter_triangles(region, ray);
}

bool SiteSearch::turn() {
  if (walk_ == &triangle_walk_) {
    if (has_instances_) enter_instances();
    return !has_instances_;
  }
  if (at_.bits == BvhWalk::kEnd.bits) return true;
  const Instance& instance = resident_->geometry().instances[at_.index()];
  enter_instance(instance, resident_->prototype(instance.prototype), at_.index());
  return false;
}

void SiteSearch::enter_instance(const Instance& instance, const Region& prototype, uint32_t place) {
  inside_ = world_ray_->slab.cross(instance.bounds);
  instance_id_ = instance.id;
  instance_place_ = place;
  object_ray_ = TriangleRay(instance.in_object_space(world_ray_->ray));
  enter_triangles(prototype, object_ray_);
  if (inside_.empty() || inside_.near > hit_->distance) triangle_walk_.start({});
}

void SiteSearch::enter_triangles(const Region& region, const TriangleRay& ray) {
  triangle_walk_.start(region.triangle_nodes);
  walk_ = &triangle_walk_;
  ray_ = &ray;
  triangles_ = region.triangles.data();
  vertices_ = region.vertices.data();
  leaf_limit_ = kMaxLeafItems;
  limit_ = inside_.unclamped_limit(hit_->distance);
  region_ = &region;
}

void SiteSearch::enter_instances() {
  walk_ = &instance_walk_;
  ray_ = world_ray_;
  leaf_limit_ = 0;
  limit_ = hit_->distance;
}

bool SiteSearch::offer_candidate() {
  const RegionTriangle& triangle = triangles_[candidate_];
  const RegionSurface& surface = region_->surfaces[triangle.surface];
  const TriangleId id = triangle_id(instance_id_, surface.mesh, triangle.index);
  if (candidate_distance_ == hit_->distance && (goal_ == Goal::kAnyHit || id > hit_->id))
    return false;
  if (surface.cut_out != RegionSurface::kOpaque &&
      is_cut_out(triangle, region_->bindings[surface.cut_out], id)) {
    return false;
  }
  *hit_ = {id, candidate_distance_, site_, candidate_, instance_place_};
  if (goal_ == Goal::kAnyHit) return true;

  limit_ = inside_.unclamped_limit(candidate_distance_);
  triangle_walk_.cut_at(limit_);
  if (has_instances_) instance_walk_.cut_at(candidate_distance_);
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
