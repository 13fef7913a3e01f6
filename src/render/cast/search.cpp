#include "render/cast/search.h"

namespace ferry {

void Search::join(SearchedScene& scene, size_t slot) {
  scene_ = &scene;
  world_.own_tree = OpenTrees::own_tree(slot, 0);
  world_.instance.place = 0;
  curve_tree_ = OpenTrees::own_tree(slot, OpenTrees::kLevelOfCurves);
}

void Search::open_map_node() {
  const float limit = min(stack_.limit(), space_->gaps.reach());
  stack_.open(
      scene_->map.cross(stack_.last().link.index(), stack_.last_entry(), ray().slab, limit));
}

void Search::enter_site() {
  const Site site = stack_.last().link.index();
  const Rank box(stack_.last_entry(), site);
  Gaps& gaps = space_->gaps;
  const Gaps::Meeting meeting = gaps.meet(box);
  if (meeting == Gaps::Meeting::kMistaken) return walk_map_instead();
  if (meeting == Gaps::Meeting::kNeedless) return;
  const ResidentRegion* resident = scene_->regions.find(site);
  if (resident == nullptr) return gaps.note_absent(box);
  gaps.note_searched(site);
  scene_->visits.count(site);
  if (!gaps.is_resumed()) ++scene_->traffic.detours;
  enter_region(site, *resident, resident->geometry(), resident->trees());
}

// Forgets what is left of this space's walk.
void Search::walk_map_instead() {
  while (stack_.pop().tree != OpenTrees::kEndOfSpace) {
    if (stack_.last().tree == RayStack::kSpilled) stack_.refill();
  }
  stack_.push({.tree = OpenTrees::kEndOfSpace});
  stack_.push(root_of(scene_->map, space_->map_tree));
}

void Search::enter_region(Site site, const ResidentRegion& resident, const Region& region,
                          uint32_t trees) {
  if (trees == 0) return;
  push_later_trees(trees);
  scene_->trees[space_->own_tree].open(site, resident, region, std::countr_zero(trees));
  stack_.push({.tree = space_->own_tree});
}

inline CrossedChildren Search::cross_list_node(const BvhNode& node) {
  Gaps& gaps = space_->gaps;
  const Rank horizon = gaps.horizon();
  if (horizon != Rank::none()) gaps.cut_short(scene_->trees[stack_.last().tree].site, horizon);
  return cross_children(node, ray().slab, min(stack_.limit(), horizon.distance()),
                        gaps.instances_from().distance());
}

void Search::open_list_node(const BvhNode& node) { stack_.open(cross_list_node(node)); }

// Instances are ranked by their swept boxes, so the boxes that move only rule some out.
[[gnu::flatten]] void Search::open_moving_node(const NodeMotion& motion) {
  const BvhNode& swept = node();
  const CrossedChildren now =
      cross_children(swept, motion, ray().slab, cast_->traits.time, stack_.limit());
  const uint32_t tree = scene_->trees[stack_.last().tree].tree;
  if (tree < Primitives::kCount) return stack_.open(now);
  CrossedChildren ever = tree == RegionTrees::kCutInstances
                             ? cross_list_node(swept)
                             : cross_children(swept, ray().slab, stack_.limit());
  ever.missed |= now.missed;
  stack_.open(ever);
}

void Search::fetch_other_leaf() const {
  const BvhLink leaf = stack_.last().link;
  const Region& region = *leaf_tree().region;
  Primitives::with(leaf_tree().tree, [&]<typename Kind>() {
    if constexpr (kSearchesItself<Kind>) {
#pragma GCC unroll 8
      for (uint32_t lane = 0; lane < kMaxLeafItems; ++lane)
        Kind::fetch_surface(region,
                            Kind::records(region)[leaf.index() + min(lane, leaf.count() - 1)]);
    }
  });
}

void Search::search_other_leaf() {
  const TreeLink leaf = stack_.last();
  const OpenTree& tree = scene_->trees[leaf.tree];
  Primitives::with(tree.tree, [&]<typename Kind>() {
    if constexpr (kSearchesItself<Kind>) {
      Kind::search_leaf(*tree.region, leaf.link.index(), leaf.link.count(), leaf_ray(),
                        [&](uint32_t primitive, float distance) {
                          return distance > 0 && offer<Kind>(tree, primitive, distance, false);
                        });
    }
  });
}

void Search::turn() {
  const auto [link, tree] = stack_.last();
  if (tree == OpenTrees::kEndOfSite) {
    end_site();
  } else if (tree == RayStack::kSpilled) {
    stack_.refill();
  } else if (tree == OpenTrees::kMoreTrees) {
    const OpenTree& last = scene_->trees[space_->own_tree];
    enter_region(last.site, *last.resident, *last.region, link.index());
  } else if (tree != TreeLink::kNowhere && open_member(tree)) {
    stack_.unpop();
  }
}

bool Search::open_member(int32_t number) {
  if (scene_->trees.open_member(number)) return true;
  // Only the map can rank a region that has gone. The hit so far is all that is kept.
  ++scene_->traffic.detours;
  space_->gaps.start();
  errands_.resize(space_->first_errand);
  walk_map_instead();
  return false;
}

[[gnu::flatten]] bool Search::end_space() {
  if (outermost_ == nullptr) {
    if (cast_->hit.kind == Hit::Kind::kBlocked) cast_->cursor = {};
    return true;
  }
  Space& space = *space_;
  if (hit_space_ == &space) {
    if (space.placement == Hit::Placement::kCarried)
      hit_.where.instance = scene_->carried.add(space.instance);
    hit_space_ = nullptr;
  }
  if (space.has_sites && space.gaps.has_any(stack_.limit()))
    add_errand(space.gaps.sum_up(scene_->map, space.map_tree, space.ray.slab, stack_.limit()));
  if (&space != outermost_) {
    aim_at(*space.outer);
    if (space.has_sites && errands_.size() > space.first_errand) make_room_for_errands();
    return false;
  }
  if (is_world_due_) {
    is_world_due_ = false;
    aim_at(*(outermost_ = &world_));
    walk_from_root();
    return false;
  }
  if (errands_.empty()) {
    cast_->cursor = {};
  } else if (run_next_errand()) {
    return false;
  }
  cast_->hit.distance = distance_;
  if (!has_unnamed_hit_) return true;
  if (cast_->needs_every_id || cast_->cursor.site != kNoSite || hit_.may_emit) {
    scene_->hits.emplace_back(cast_, hit_);
  } else {
    cast_->hit = hit_.unnamed(distance_);
  }
  return true;
}

}  // namespace ferry
