#include "render/cast/site_search.h"

namespace ferry {

bool SiteSearch::turn_among_instances() {
  const Region& region = where_.resident->geometry();
  if (leaf_limit_ != 0) {
    ray_ = world_ray_;
    nodes_ = region.instance_nodes.data();
    leaf_limit_ = 0;
    limit_ = hit_->distance;
    return false;
  }
  if (at_.bits == BvhWalk::kEnd.bits) return true;
  const StoredInstance& instance = region.instances[at_.index()];
  inside_ = world_ray_->slab.cross(instance.bounds);
  where_ = {where_.resident,
            &where_.resident->prototype(instance.prototype),
            instance.id,
            instance.pose.object,
            where_.site,
            at_.index(),
            Hit::Placement::kListed};
  object_ray_.aim(instance.pose.in_object_space(world_ray_->ray, region.excess_of(at_.index())));
  enter_primitives(object_ray_, inside_.near > min(inside_.far, hit_->distance));
  return false;
}

}  // namespace ferry
