// The part of a search that enters instances.
//
// Most rays that cross an instance's box miss every child of its prototype's root. So a ray is
// taken into the instance in registers, and nothing is stored until it has passed that node. See
// journal/probing-instances.md.

#include "geometry/instance_number.h"
#include "render/cast/search.h"
#include "render/path/unfit_ray.h"

namespace ferry {
namespace {

Interval cross_bounds(const SlabRay& ray, const StoredInstance& instance) {
  return ray.cross(load_axes(instance.bounds.lower), load_axes(instance.bounds.upper));
}

bool crosses_a_child(const TopNode& node, const SlabRay& ray, float limit) {
  const auto [near, far] = cross_boxes(ray, 0, limit, [&](int axis, size_t side) {
    return _mm256_load_ps(node.planes[axis][side].data());
  });
  return less_equal(near, far) != 0;
}

}  // namespace

// A ray at an instance of the space that it is in.
struct Search::Entry {
  const StoredInstance& instance;  // As it is at the ray's time.
  bool moves;
  const PoseLanes& pose;  // From the world.
  const Ray& ray;
  Interval inside;
  uint32_t place;  // In its list.
  bool is_cut;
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

inline void Search::put_within_nest(PoseLanes& pose) {
  Space& nest = *space_;
  if (!nest.has_to_world) {
    if (nest.depth >= kMaxInstanceDepth)
      throw UnfitRay("the scene is damaged: its instances are nested too deeply");
    nest.to_world = TransformLanes(nest.instance.pose.to_world(nest.instance.excess));
    nest.has_to_world = true;
  }
  pose.put_within(nest.instance.pose, nest.to_world, scene_->map.is_wide());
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

inline void Search::open_space(const Entry& entry) {
  const Space& outer = *space_;
  Space& space = inner_space();
  CarriedInstance& instance = space.instance;
  entry.pose.store(instance.pose);
  store_axes(entry.pose.excess, instance.excess);
  instance.place = entry.is_cut ? CarriedInstance::kCut : entry.place;
  instance.pose.object = entry.instance.pose.object;
  instance.flow = {};
  if (outer.depth == 0) {
    instance.id = entry.instance.id;
    instance.bounds = entry.instance.bounds;
  } else {
    const CarriedInstance& nest = outer.instance;
    const uint64_t id = entry.instance.id;
    instance.id = with_number(hash_of(nest.id, id) | 1, number_in(number_in(id) ? id : nest.id));
    instance.bounds = {};
    if (nest.pose.object != 0) instance.pose.object = nest.pose.object;
  }
  if (cast_->traits.needs_flow) [[unlikely]]
    instance.flow = flow_of_instance();
  const bool is_carried = entry.is_cut || outer.depth > 0 || entry.moves;
  space.placement = is_carried ? Hit::Placement::kCarried : Hit::Placement::kListed;
  space.ray.aim(entry.ray);
  space.inside = entry.inside;
  space.depth = outer.depth + 1;
  space.has_sites = entry.is_cut;
  aim_at(space);
  stack_.push({.tree = OpenTrees::kEndOfSpace});
}

// An instance that straddles regions is listed in each, under a clipped box. It is searched whole,
// but only from the box in which the ray enters it.
[[gnu::flatten]] void Search::enter_instance(const StoredInstance& stored) {
  Space& outer = *space_;
  Interval inside = cross_bounds(outer.ray.slab, stored);
  if (inside.empty() || inside.near > stack_.limit() || inside.near < stack_.last_entry()) return;
  OpenTrees& trees = scene_->trees;
  const OpenTree& list = leaf_tree();
  const uint32_t place = stack_.last().link.index();
  const bool is_cut = list.tree == RegionTrees::kCutInstances;
  const Rank rank(inside.near, place);
  if (is_cut) {
    if (rank < outer.gaps.instances_from()) return;
    if (stored.id == cast_->cursor.own_instance && outer.depth == 0) return;
    if (rank >= outer.gaps.horizon()) return outer.gaps.cut_short(list.site, rank);
  }

  const StoredInstance* instance = &stored;
  bool moves = false;
  Float4 excess = _mm_setzero_ps();
  if (!list.has_plain_instances) {
    moves = pose_instance(list, scene_->posed) != nullptr;
    instance = &scene_->posed;
    excess = to_lanes(scene_->posed.excess);
    inside = outer.ray.slab.cross(instance->bounds);
    if (instance->bounds.empty() || inside.empty() || inside.near > stack_.limit()) return;
  }
  PoseLanes pose(instance->pose, excess);
  if (outer.depth > 0) put_within_nest(pose);
  const Ray ray = pose.in_object_space(world_.ray);
  inside = {outer.inside.clamp(inside.near), outer.inside.clamp(inside.far)};
  const float limit = inside.unclamped_limit(distance_);
  const SlabRay slab(ray);

  const uint32_t map_tree = is_cut ? trees.tree_of_cut(stored.prototype) : 0;
  const OpenTrees::Prototype* whole = is_cut ? nullptr : &trees.prototype(stored.prototype, list);
  const TreeLink root = is_cut ? trees.root(map_tree) : whole->root;
  const TopNode* top_root = nullptr;
  const BvhNode* own_root = nullptr;
  CrossedChildren crossed{};
  if (root.tree == TreeLink::kTop) {
    top_root = &trees[TreeLink::kTop].records[0].at<TopNode>(root.link);
    if (!crosses_a_child(*top_root, slab, limit)) return;
  } else if (!is_cut) {
    if (whole->trees == 0) return;
    if (std::has_single_bit(whole->trees) && whole->first_tree.records[0].step == Step::kNode) {
      own_root = &whole->first_tree.records[0].at<BvhNode>({});
      crossed = cross_children(*own_root, slab, limit);
      if (crossed.mask() == 0) return;
    }
  }

  open_space({*instance, moves, pose, ray, inside, place, is_cut});
  Space& space = *space_;
  if (is_cut) {
    space.map_tree = map_tree;
    space.site = list.site;
    space.rank = rank;
    space.gaps.start();
    space.first_errand = static_cast<uint32_t>(errands_.size());
  } else {
    push_later_trees(whole->trees);
    OpenTree& own = trees[space.own_tree];
    own = whole->first_tree;
    own.resident = list.resident;
    own.site = list.site;
    own.has_emitters = list.has_emitters;
  }
  if (top_root != nullptr) {
    stack_.open(*top_root);
  } else if (own_root != nullptr) {
    stack_.open(crossed, space.own_tree);
  } else {
    stack_.push(is_cut ? root : TreeLink{.tree = space.own_tree});
  }
}

}  // namespace ferry
