#include "render/site_search.h"

namespace ferry {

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
  object_ray_.aim(instance.pose.in_object_space(world_ray_->ray));
  enter_triangles(prototype, object_ray_, inside_.near > min(inside_.far, hit_->distance));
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
