#pragma once

#include "render/cast/ray_caster.h"
#include "scene/merged/merged_tree.h"
#include "scene/merged/region_finder.h"

namespace ferry {

// The tree that is being searched, and the regions that it was copied from.
struct MergedScene {
  template <typename Record>
  const Record& at(MergedLink link) const {
    return *reinterpret_cast<const Record*>(records + link.index() * MergedLink::kLineBytes);
  }

  const char* records;  // The start of its arena.
  RegionFinder& regions;
};

// A primitive of a merged tree. Its id takes several reads of its region to work out, so that is
// left until it is needed: for a tie, a cut-out or a filter, and for the final hit.
struct MergedPrimitive {
  static constexpr MergedLink kInWorld = {0};

  uint32_t place() const { return leaf->first_primitive + lane; }
  // The region that holds it, or that lists the instance of a whole prototype that does.
  uint32_t region(const MergedScene& scene) const {
    if (instance.kind() != MergedLink::kInstance) return leaf->region;
    return scene.at<MergedInstance>(instance).region;
  }
  // It has no resident region if that is no longer in memory, and no number for a cut instance.
  Whereabouts locate(const MergedScene& scene) const;
  Hit hit(const Whereabouts& where, float distance, bool needs_shape) const {
    return Primitives::with(leaf->kind, [&]<typename Kind>() {
      return where.hit_on<Kind>(place(), distance, needs_shape);
    });
  }

  const MergedLeaf* leaf;
  uint32_t lane;
  MergedLink instance;
};

// One ray's search of a merged tree, in steps, so that a caller can interleave rays. It is to the
// tree what SiteSearch is to a site, and it finds the same hits.
class alignas(64) MergedSearch {
 public:
  // Not `= default`, which would have the stack cleared.
  MergedSearch() {}  // NOLINT(modernize-use-equals-default)

  // The cast must have no cursor and no hit. The first thing to visit is the root.
  void start(Cast& cast, MergedLink root);

  MergedLink at() const { return at_; }
  MergedLink instance() const { return instance_; }
  MergedLink advance() { return at_ = {walk_.pop().bits}; }

  void open(const MergedNode& node) {
    walk_.open(cross_children(node, ray_.slab, limit_),
               node.orders[_mm_movemask_ps(ray_.direction)]);
  }
  void open_map_node(const MergedTree& tree);
  void enter_instance(const Instance& instance, MergedLink root);
  void leave_instance();
  void note_unmerged();

  // These are for `test_leaves`.
  size_t leaf_kind(const MergedScene& scene) const { return scene.at<MergedLeaf>(at_).kind; }
  const TriangleRay& ray() const { return ray_; }
  float limit() const { return limit_; }
  template <typename Kind>
  uint32_t screen(const MergedScene& scene) const {
    const MergedLeaf& leaf = scene.at<MergedLeaf>(at_);
    return _bzhi_u32(Kind::screen(ray_, leaf.lanes<Kind>()), leaf.count);
  }
  template <typename Kind>
  typename Kind::Shape shape(uint32_t lane, const MergedScene& scene) const {
    return Kind::shape(scene.at<MergedLeaf>(at_).lanes<Kind>(), lane);
  }
  template <typename Kind>
  bool offer(uint32_t lane, float distance, const MergedScene& scene);
  template <typename Kind>
  bool search_leaf(const MergedScene& scene) {
    const MergedLeaf& leaf = scene.at<MergedLeaf>(at_);
    const Whereabouts where = MergedPrimitive{&leaf, 0, instance_}.locate(scene);
    if (where.resident == nullptr) return has_failed_ = true;
    const LeafRay ray{ray_, limit_, cast_->traits, where.instance_id, goal_};
    return Kind::search_leaf(*where.region, leaf.first_primitive, leaf.count, ray,
                             [&](uint32_t primitive, float distance) {
                               return distance > 0 && offer<Kind>(primitive - leaf.first_primitive,
                                                                  distance, scene);
                             });
  }
  void stop();

  // The methods below are for a search that has ended.
  Cast& cast() const { return *cast_; }
  // Whether it needed a region that is no longer in memory. Its result must then be ignored.
  bool has_failed() const { return has_failed_; }
  bool has_hit() const { return best_.leaf != nullptr; }
  const MergedPrimitive& best() const { return best_; }
  float distance() const { return distance_; }
  bool may_hit_unmerged_site() const { return site_entry_ <= min(distance_, kFarthest); }
  bool may_hit_unmerged_part() const { return part_entry_ <= min(distance_, kFarthest); }

 private:
  static constexpr float kFarthest = std::numeric_limits<float>::max();

  bool is_accepted(const MergedPrimitive& primitive, float distance, const MergedScene& scene);
  float& unmerged_entry() {
    return instance_.bits == MergedPrimitive::kInWorld.bits ? site_entry_ : part_entry_;
  }

  TriangleRay ray_;  // In the space of the instance that it is in, if any.
  float limit_;      // The hit's distance, as that space must see it.
  MergedLink at_;
  float distance_;
  // Where the ray first enters an unmerged region of the world, and one of a cut prototype.
  float site_entry_;
  float part_entry_;
  Interval inside_;
  MergedLink instance_;
  Goal goal_;
  bool has_failed_;
  uint8_t filtered_lanes_;  // All of them if the cast has a filter, or else none.
  MergedPrimitive best_;
  Cast* cast_;
  BvhWalk walk_;
  TriangleRay world_ray_;  // While it is in an instance.
};

inline void MergedSearch::start(Cast& cast, MergedLink root) {
  cast_ = &cast;
  ray_.aim(cast.ray);
  limit_ = distance_ = cast.hit.distance;
  at_ = root;
  site_entry_ = part_entry_ = kInfinity;
  inside_ = {0, kInfinity};
  instance_ = MergedPrimitive::kInWorld;
  goal_ = cast.goal;
  has_failed_ = false;
  filtered_lanes_ = cast.filter != nullptr ? 0xff : 0;
  best_.leaf = nullptr;
  walk_.clear();
  walk_.push({MergedLink::kEnd});
}

// An instance that straddles regions is listed in each, under a clipped box. It is searched whole,
// but only from the box in which the ray enters it. If that is an unmerged region's, RayCaster
// does.
inline void MergedSearch::enter_instance(const Instance& instance, MergedLink root) {
  const Interval inside = ray_.slab.cross(instance.bounds);
  if (inside.near > min(inside.far, distance_) || inside.near < walk_.last_entry()) return;
  world_ray_ = ray_;
  ray_.aim(instance.pose.in_object_space(world_ray_.ray, instance.excess));
  inside_ = inside;
  instance_ = at_;
  limit_ = inside.unclamped_limit(distance_);
  walk_.push({MergedLink::kEndOfInstance});
  walk_.push({root.bits});
}

inline void MergedSearch::leave_instance() {
  ray_ = world_ray_;
  inside_ = {0, kInfinity};
  instance_ = MergedPrimitive::kInWorld;
  limit_ = distance_;
}

// Only the first unmerged region on the ray's way matters, so the map is not read beyond it.
inline void MergedSearch::open_map_node(const MergedTree& tree) {
  const float limit = min(limit_, inside_.unclamped_limit(unmerged_entry()));
  if (walk_.last_entry() <= limit) walk_.open(tree.cross_map_node(at_, ray_.slab, limit));
}

inline void MergedSearch::note_unmerged() {
  float& entry = unmerged_entry();
  entry = min(entry, min(kFarthest, inside_.clamp(walk_.last_entry())));
}

template <typename Kind>
bool MergedSearch::offer(uint32_t lane, float distance, const MergedScene& scene) {
  distance = inside_.clamp(distance);
  const MergedPrimitive primitive{&scene.at<MergedLeaf>(at_), lane, instance_};
  if (kSearchesItself<Kind> || distance >= distance_ ||
      ((primitive.leaf->see_through | filtered_lanes_) >> lane & 1) != 0) [[unlikely]] {
    if (distance > distance_ || !is_accepted(primitive, distance, scene)) return false;
  }
  best_ = primitive;
  distance_ = distance;
  if (goal_ == Goal::kAnyHit) return true;
  // The limit is never less than the distance, so it serves outside the instance as well.
  limit_ = inside_.unclamped_limit(distance);
  walk_.cut_at(limit_);
  return false;
}

inline void MergedSearch::stop() {
  walk_.clear();
  walk_.push({MergedLink::kEnd});
}

inline Whereabouts MergedPrimitive::locate(const MergedScene& scene) const {
  Whereabouts where{.site = region(scene)};
  where.resident = scene.regions.find(where.site);
  if (where.resident == nullptr) return where;
  where.region = &where.resident->geometry();
  if (instance.bits == kInWorld.bits) return where;
  const MergedInstance& placed = scene.at<MergedInstance>(instance);
  where.instance_id = placed.instance.id;
  where.instance_object = placed.instance.pose.object;
  where.placement = Hit::Placement::kCarried;
  if (instance.kind() == MergedLink::kInstance) {
    where.region = &where.resident->prototype(placed.instance.prototype);
    where.instance = placed.place;
    where.placement = Hit::Placement::kListed;
  }
  return where;
}

}  // namespace ferry
