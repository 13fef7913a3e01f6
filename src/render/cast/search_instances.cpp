// The part of a search that enters instances.
//
// Most rays that cross an instance's box miss every child of its prototype's root. So a ray is
// *probed* against that node first, and only one that passes gets a space. One ray's arithmetic is a
// long chain, so each stage is done for all the rays, and their chains overlap. See
// journal/probing-instances.md.

#include "geometry/instance_number.h"
#include "render/cast/triangle_tests.h"
#include "render/path/unfit_ray.h"

namespace ferry {

// A ray at an instance of the space that it is in.
struct Search::Entry {
  Entry() {}  // NOLINT(modernize-use-equals-default): that would clear it first.

  // False if the ray can meet nothing in the instance.
  bool passes_root() const {
    const SlabRay slab(ray);
    if (top_root == nullptr)
      return own_root == nullptr || cross_children(*own_root, slab, limit).mask() != 0;
    const auto [near, far] = cross_boxes(slab, 0, limit, [&](int axis, size_t side) {
      return _mm256_load_ps(top_root->planes[axis][side].data());
    });
    return less_equal(near, far) != 0;
  }

  PoseLanes pose;  // From the world, once it has been placed.
  Search* search;
  const StoredInstance* instance;  // As it is at the ray's time.
  // Its prototype's root is one of these, unless it cannot be probed.
  const TopNode* top_root;
  const BvhNode* own_root;
  float near;       // Where the ray enters its stored bounds.
  Interval inside;  // These two are as the inner space has them.
  float limit;
  bool is_cut;
  bool moves;
  union {
    Ray ray;  // In the instance.
  };
  union {
    Instance posed;  // Only for one that moves or has an excess.
  };
};

// Gives the instance that was just popped its excess, and its pose at the ray's time. Returns its
// motion, if it has one.
[[gnu::noinline]] const InstanceMotion* Search::pose_instance(const OpenTree& list,
                                                              Instance& posed) const {
  const bool is_cut = list.tree == RegionTrees::kCutInstances;
  const uint32_t place = stack_.last().link.index();
  posed = is_cut ? list.region->cut_instance(place) : list.region->instance(place);
  const InstanceMotion* const motion = list.region->motion_of(place, is_cut);
  if (motion != nullptr) motion->move(posed, cast_->traits.time);
  return motion;
}

// In the world, of the instance that was just popped.
[[gnu::noinline]] Flow Search::flow_of_instance() const {
  Instance member;
  const InstanceMotion* const motion = pose_instance(leaf_tree(), member);
  Flow flow = motion != nullptr ? motion->flow(member.pose, cast_->traits.time) : Flow{};
  if (space_->depth == 0) return flow;
  const CarriedInstance& nest = space_->instance;
  const Matrix3d to_world = nest.pose.to_world(nest.excess).linear;
  const Vec3d offset = to_world * (to_double(member.pose.position) - to_double(member.excess));
  const Matrix3f linear = to_float(to_world);
  flow = {nest.flow.at(to_float(offset)) + linear * flow.velocity,
          linear * flow.gradient * nest.pose.to_object};
  for (const auto axis : {&Matrix3f::x, &Matrix3f::y, &Matrix3f::z})
    flow.gradient.*axis += nest.flow.gradient.*axis;
  return flow;
}

// An instance that straddles regions is listed in each, under a clipped box. It is searched whole,
// but only from the box in which the ray enters it.
inline bool Search::admit(const StoredInstance& stored, Entry& entry) {
  Space& outer = *space_;
  const auto cross = [&](const Box& bounds) {
    return outer.ray.slab.cross(load_axes(bounds.lower), load_axes(bounds.upper));
  };
  Interval inside = cross(stored.bounds);
  if (inside.empty() || inside.near > stack_.limit() || inside.near < stack_.last_entry())
    return false;
  const OpenTree& list = leaf_tree();
  entry.search = this;
  entry.near = inside.near;
  entry.is_cut = list.tree == RegionTrees::kCutInstances;
  if (entry.is_cut) {
    const Rank rank(inside.near, stack_.last().link.index());
    if (rank < outer.gaps.instances_from()) return false;
    if (stored.id == cast_->cursor.own_instance && outer.depth == 0) return false;
    if (rank >= outer.gaps.horizon()) {
      outer.gaps.cut_short(list.site, rank);
      return false;
    }
  }

  if (list.has_plain_instances) {
    entry.instance = &stored;
    entry.moves = false;
    entry.pose = {stored.pose, _mm_setzero_ps()};
  } else {
    Instance& posed = *std::construct_at(&entry.posed);
    entry.instance = &posed;
    entry.moves = pose_instance(list, posed) != nullptr;
    inside = outer.ray.slab.cross(posed.bounds);
    if (posed.bounds.empty() || inside.empty() || inside.near > stack_.limit()) return false;
    entry.pose = {posed.pose, to_lanes(posed.excess)};
  }
  entry.inside = {outer.inside.clamp(inside.near), outer.inside.clamp(inside.far)};
  entry.limit = entry.inside.unclamped_limit(distance_);
  if (outer.depth > 0 && !outer.has_to_world) {
    if (outer.depth >= kMaxInstanceDepth)
      throw UnfitRay("the scene is damaged: its instances are nested too deeply");
    outer.to_world = TransformLanes(outer.instance.pose.to_world(outer.instance.excess));
    outer.has_to_world = true;
  }
  return find_root(entry);
}

// False if the prototype is empty.
inline bool Search::find_root(Entry& entry) {
  OpenTrees& trees = scene_->trees;
  const AssetKey key = entry.instance->prototype;
  entry.own_root = nullptr;
  TreeLink root;
  if (entry.is_cut) {
    root = trees.root(trees.tree_of_cut(key));
  } else {
    const OpenTrees::Prototype& whole = trees.prototype(key, leaf_tree());
    if (whole.trees == 0) return false;
    root = whole.root;
    const OpenTree::Records& nodes = whole.first_tree.records[0];
    if (std::has_single_bit(whole.trees) && nodes.step == Step::kNode)
      entry.own_root = &nodes.at<BvhNode>({});
  }
  const bool is_in_top = root.tree == TreeLink::kTop;
  entry.top_root = is_in_top ? &trees[TreeLink::kTop].records[0].at<TopNode>(root.link) : nullptr;
  return true;
}

inline void Search::place(Entry& entry) const {
  if (space_->depth > 0)
    entry.pose.put_within(space_->instance.pose, space_->to_world, scene_->map.is_wide());
  entry.pose.take_into(world_.ray, entry.ray);
}

inline void Search::carry(const Entry& entry, CarriedInstance& instance) const {
  entry.pose.store(instance.pose);
  store_axes(entry.pose.excess, instance.excess);
  instance.place = entry.is_cut ? CarriedInstance::kCut : stack_.last().link.index();
  instance.pose.object = entry.instance->pose.object;
  instance.flow = cast_->traits.needs_flow ? flow_of_instance() : Flow{};
  if (space_->depth == 0) {
    instance.id = entry.instance->id;
    instance.bounds = entry.instance->bounds;
    return;
  }
  const CarriedInstance& nest = space_->instance;
  const uint64_t id = entry.instance->id;
  instance.id = with_number(hash_of(nest.id, id) | 1, number_in(number_in(id) ? id : nest.id));
  instance.bounds = {};
  if (nest.pose.object != 0) instance.pose.object = nest.pose.object;
}

inline void Search::enter(const Entry& entry) {
  OpenTrees& trees = scene_->trees;
  const OpenTree& list = leaf_tree();
  Space& space = inner_space();
  carry(entry, space.instance);
  const bool is_carried = entry.is_cut || space_->depth > 0 || entry.moves;
  space.placement = is_carried ? Hit::Placement::kCarried : Hit::Placement::kListed;
  space.ray.aim(entry.ray);
  space.inside = entry.inside;
  space.depth = space_->depth + 1;
  space.has_sites = entry.is_cut;
  aim_at(space);
  if (entry.is_cut) {
    space.map_tree = trees.tree_of_cut(entry.instance->prototype);
    space.site = list.site;
    space.rank = {entry.near, stack_.last().link.index()};
    return walk_from_root();
  }
  stack_.push({.tree = OpenTrees::kEndOfSpace});
  const OpenTrees::Prototype& whole = trees.prototype(entry.instance->prototype, list);
  push_later_trees(whole.trees);
  OpenTree& own = trees[space.own_tree];
  own = whole.first_tree;
  own.resident = list.resident;
  own.site = list.site;
  own.has_emitters = list.has_emitters;
  stack_.push(whole.root.tree == TreeLink::kNowhere ? TreeLink{.tree = space.own_tree} : whole.root);
}

[[gnu::flatten]] void Search::enter_instances(std::span<const Arrival> arrivals) {
  std::array<Entry, kRaysAtOnce> entries;
  size_t admitted = 0;
  for (const Arrival& leaf : arrivals)
    admitted += leaf.search->admit(leaf.at<StoredInstance>(), entries[admitted]) ? 1 : 0;
  for (Entry& entry : std::span(entries).first(admitted)) entry.search->place(entry);
  uint64_t passed = 0;
  for (size_t i = 0; i < admitted; ++i) passed |= uint64_t{entries[i].passes_root()} << i;
  for (const int i : Bits(passed)) entries[i].search->enter(entries[i]);
}

}  // namespace ferry
