#include "render/cast/site_search.h"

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
  const StoredInstance& instance = region.instances[at_.index()];
  enter_instance(instance, resident_->prototype(instance.prototype), at_.index());
  return false;
}

void SiteSearch::enter_instance(const StoredInstance& instance, const Region& prototype,
                                uint32_t place) {
  inside_ = world_ray_->slab.cross(instance.bounds);
  instance_id_ = instance.id;
  instance_object_ = instance.pose.object;
  instance_place_ = place;
  object_ray_.aim(
      instance.pose.in_object_space(world_ray_->ray, resident_->geometry().excess_of(place)));
  enter_triangles(prototype, object_ray_, inside_.near > min(inside_.far, hit_->distance));
}

}  // namespace ferry
