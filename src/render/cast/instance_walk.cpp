#include "render/cast/instance_walk.h"

#include <algorithm>

namespace ferry {

void InstanceWalk::start(const SceneMap& map, const TriangleRay& ray, uint64_t searched,
                         const Region& region) {
  map_ = &map;
  ray_ = &ray;
  searched_ = searched;
  pending_.count = next_carried_ = carried_count_ = 0;
  pending_.rest = {0, 0};
  open_list(region);
}

void InstanceWalk::resume(const SceneMap& map, const TriangleRay& ray, uint64_t searched,
                          const PendingInstances& pending) {
  map_ = &map;
  ray_ = &ray;
  searched_ = searched;
  std::ranges::copy(pending.crossings(), pending_.slots.begin());
  pending_.rest = pending.rest;
  pending_.count = next_carried_ = 0;
  carried_count_ = pending.count;
  region_ = nullptr;
  phase_ = Phase::kBetween;
}

void InstanceWalk::start(const SceneMap& map, const TriangleRay& ray,
                         const CarriedInstance& instance, uint32_t tree) {
  map_ = &map;
  ray_ = &ray;
  pending_.count = next_carried_ = carried_count_ = 0;
  pending_.rest = {};
  region_ = nullptr;
  crossing_ = {.instance = instance, .inside = ray.slab.cross(instance.bounds)};
  phase_ = Phase::kAtOwnInstance;
  object_ray_.aim(instance.in_object_space(ray.ray));
  parts_.start(map, object_ray_, tree);
}

void InstanceWalk::open_list(const Region& region) {
  region_ = &region;
  list_start_ = pending_.rest;
  list_steps_.clear();
  list_step_ = {0, 0};
  phase_ = Phase::kAtListNode;
  if (region.cut_instance_nodes.empty()) phase_ = Phase::kBetween;
  prefetch_all<sizeof(BvhNode)>(region.cut_instance_nodes.data());
}

InstanceWalk::Need InstanceWalk::step(float limit) {
  switch (phase_) {
    case Phase::kBetween: return choose_crossing(limit);
    case Phase::kAtListNode: open_list_node(limit); return choose_in_list(limit);
    case Phase::kAtInstance:
      if (!enter_instance(limit)) return choose_in_list(limit);
      break;
    case Phase::kAtCarriedPart:
      if (!crossing_.is_within(limit)) return choose_crossing(limit);
      rejoin_prototype(limit);
      break;
    case Phase::kAtOwnInstance:
      if (!crossing_.is_within(limit)) return choose_crossing(limit);
      break;
    case Phase::kInPrototype: break;
  }
  phase_ = Phase::kInPrototype;
  return step_in_prototype(limit);
}

InstanceWalk::Need InstanceWalk::choose_crossing(float limit) {
  while (next_carried_ < carried_count_) {
    crossing_ = pending_.slots[next_carried_++];
    crossing_.inside = ray_->slab.cross(crossing_.instance.bounds);
    if (!crossing_.is_within(limit)) continue;
    phase_ = Phase::kAtCarriedPart;
    return Need::kPart;
  }
  if (region_ != nullptr) return choose_in_list(limit);
  return conclude(limit);
}

InstanceWalk::Need InstanceWalk::choose_in_list(float limit) {
  for (;;) {
    list_step_ = list_steps_.pop();
    const auto [target, entry] = list_step_;
    if (!(entry <= limit)) {
      pending_.rest = {};
      close_list();
      return conclude(limit);
    }
    if (target < kToInstance) {
      prefetch_all<sizeof(BvhNode)>(&region_->cut_instance_nodes[target]);
      phase_ = Phase::kAtListNode;
      return Need::kStep;
    }
    if (InstanceCursor{entry, target - kToInstance} < list_start_) continue;
    prefetch_all<sizeof(StoredInstance)>(&region_->cut_instances[target - kToInstance]);
    phase_ = Phase::kAtInstance;
    return Need::kStep;
  }
}

InstanceWalk::Need InstanceWalk::conclude(float limit) {
  Crossing* const first = pending_.slots.data();
  const auto is_beyond = [&](const Crossing& crossing) { return !crossing.is_within(limit); };
  pending_.count = std::remove_if(first, first + pending_.count, is_beyond) - first;
  if (!pending_.rest.is_within(limit)) pending_.rest = {};
  if (pending_.count > 0) return Need::kToLeave;
  return pending_.rest.is_within(limit) ? Need::kList : Need::kNothing;
}

// As in the map, a child is never entered before its parent.
void InstanceWalk::open_list_node(float limit) {
  const BvhNode& node = region_->cut_instance_nodes[list_step_.target];
  const CrossedChildren crossed = cross_children(node, ray_->slab, limit);
  __m256i missed = crossed.missed;
  if (list_start_.entry > 0)
    missed = cross_children(node, ray_->slab, limit, list_start_.entry).missed;
  // A leaf's count is one, so this moves the lowest bit of the count to kToInstance.
  const __m256i targets =
      _mm256_srli_epi32(crossed.links, 4) | _mm256_slli_epi32(crossed.links, 31);
  list_steps_.push(max8(crossed.entries, broadcast(list_step_.distance)), targets, missed);
}

// An instance that straddles regions is listed in each, under a clipped box. It is searched whole,
// but only from the region in which the ray enters it.
bool InstanceWalk::enter_instance(float limit) {
  const uint32_t place = list_step_.target - kToInstance;
  const StoredInstance& instance = region_->cut_instances[place];
  pending_.rest = {list_step_.distance, place + 1};
  const Interval inside = ray_->slab.cross(instance.bounds);
  if (inside.near > min(inside.far, limit) || inside.near < list_step_.distance) return false;
  if (instance.id == searched_) return false;
  crossing_ = {.instance = CarriedInstance::of(region_->cut_instance(place)), .inside = inside};
  object_ray_.aim(crossing_.instance.in_object_space(ray_->ray));
  parts_.start(*map_, object_ray_, map_->tree_of_prototype(instance.prototype));
  return true;
}

const TriangleRay& InstanceWalk::aim_at_part() {
  if (phase_ == Phase::kAtCarriedPart)
    object_ray_.aim(crossing_.instance.in_object_space(ray_->ray));
  return object_ray_;
}

void InstanceWalk::rejoin_prototype(float limit) {
  parts_.start(*map_, object_ray_, map_->tree_of_region(crossing_.part));
  if (crossing_.entry > 0) parts_.skip_to(crossing_.entry, crossing_.inside.unclamped_limit(limit));
}

InstanceWalk::Need InstanceWalk::step_in_prototype(float limit) {
  const float object_limit = crossing_.inside.unclamped_limit(limit);
  if (parts_.is_node_due()) parts_.open_node(object_limit);
  while (!parts_.is_node_due()) {
    if (!parts_.choose(object_limit)) return choose_crossing(limit);
    if (parts_.is_node_due()) break;
    const Site part = parts_.arrive();
    const bool is_done =
        crossing_.part != kNoSite &&
        std::pair(parts_.entry(), part) <= std::pair(crossing_.entry, crossing_.part);
    if (part == kNoSite || is_done) continue;
    crossing_.part = part;
    crossing_.entry = parts_.entry();
    return Need::kPart;
  }
  parts_.fetch_node();
  return Need::kStep;
}

// If there is no room for it, the ray will take the list up again at this instance.
void InstanceWalk::set_aside() {
  phase_ = Phase::kBetween;
  if (pending_.count < PendingInstances::kMaxCrossings) {
    pending_.slots[pending_.count++] = crossing_;
  } else {
    --pending_.rest.place;
    close_list();
  }
}

}  // namespace ferry
