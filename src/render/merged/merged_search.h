#pragma once

#include "render/cast/ray_caster.h"
#include "scene/merged/merged_tree.h"
#include "scene/merged/region_finder.h"

namespace ferry {

// A triangle of a merged tree. Its id takes several reads of its region to work out, so that is
// left until it is needed: for a tie, a cut-out or a filter, and for the final hit.
struct MergedTriangle {
  static constexpr MergedLink kInWorld = {0};

  // Where it lies in memory, and its hit, which lacks the id, the shape, the distance and any pose.
  struct Location {
    const RegionTriangle& triangle() const { return geometry->triangles[hit.triangle]; }
    NameKey object() const {
      return geometry->object_of(geometry->surfaces[triangle().surface], instance_object);
    }
    TriangleId id() const {
      return triangle_id(instance_id, geometry->surfaces[triangle().surface].mesh,
                         triangle().index);
    }
    uint32_t shape() const { return shape_of(*geometry, triangle()); }

    const ResidentRegion* resident;  // Null if its region is no longer in memory.
    const Region* geometry;
    uint64_t instance_id;
    NameKey instance_object;
    Hit hit;
  };

  // The region that holds it, or that lists the instance of a whole prototype that does.
  uint32_t region(const MergedTree& tree) const {
    if (instance.kind() != MergedLink::kInstance) return leaf->region;
    return tree.arena().at<MergedInstance>(instance).region;
  }
  Location locate(const MergedTree& tree, RegionFinder& regions) const;

  const MergedLeaf* leaf;
  uint32_t lane;
  MergedLink instance;
};

// One ray's search of a merged tree, in steps, so that a caller can interleave rays. It is to the
// tree what SiteSearch is to a site, and it finds the same hits.
class alignas(64) MergedSearch {
 public:
  // A triangle that passed the edge test.
  struct Candidate {
    CornerLanes corners;
    Interval own_box;
  };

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

  // A bit for each of the leaf's triangles that passes.
  uint32_t test_edges(const MergedLeaf& leaf) const {
    return _bzhi_u32(pass_edges(ray_, leaf.corners[0], leaf.corners[1], leaf.corners[2]),
                     leaf.count);
  }
  // Fills the candidate in, and says whether it may still be the hit.
  bool test_box(const CornerLanes& corners, Candidate& candidate) const {
    const Interval own_box = cross_own_box(ray_, corners);
    candidate = {corners, own_box};
    return own_box.near <= min(own_box.far, limit_);
  }
  float distance_to(const Candidate& candidate) const {
    return hit_distance(ray_, candidate.corners, candidate.own_box);
  }
  bool is_in_reach(float distance) const {
    return (int{distance > 0} & int{distance <= limit_}) != 0;
  }
  void offer(const MergedLeaf& leaf, uint32_t lane, float distance, const MergedTree& tree,
             RegionFinder& regions);

  // The methods below are for a search that has ended.
  Cast& cast() const { return *cast_; }
  // Whether it needed a region that is no longer in memory. Its result must then be ignored.
  bool has_failed() const { return has_failed_; }
  bool has_hit() const { return best_.leaf != nullptr; }
  const MergedTriangle& best() const { return best_; }
  float distance() const { return distance_; }
  bool may_hit_unmerged_site() const { return site_entry_ <= min(distance_, kFarthest); }
  bool may_hit_unmerged_part() const { return part_entry_ <= min(distance_, kFarthest); }

 private:
  static constexpr float kFarthest = std::numeric_limits<float>::max();

  bool passes_close_look(const MergedTriangle& triangle, bool is_tied, const MergedTree& tree,
                         RegionFinder& regions);
  void stop();
  float& unmerged_entry() {
    return instance_.bits == MergedTriangle::kInWorld.bits ? site_entry_ : part_entry_;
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
  MergedTriangle best_;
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
  instance_ = MergedTriangle::kInWorld;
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
  instance_ = MergedTriangle::kInWorld;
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

inline void MergedSearch::offer(const MergedLeaf& leaf, uint32_t lane, float distance,
                                const MergedTree& tree, RegionFinder& regions) {
  distance = inside_.clamp(distance);
  const MergedTriangle triangle{&leaf, lane, instance_};
  if (distance >= distance_ || ((leaf.see_through | filtered_lanes_) >> lane & 1) != 0)
      [[unlikely]] {
    if (distance > distance_) return;
    if (!passes_close_look(triangle, distance == distance_, tree, regions)) return;
  }
  best_ = triangle;
  distance_ = distance;
  if (goal_ == Goal::kAnyHit) return stop();
  // The limit is never less than the distance, so it serves outside the instance as well.
  limit_ = inside_.unclamped_limit(distance);
  walk_.cut_at(limit_);
}

inline void MergedSearch::stop() {
  walk_.clear();
  walk_.push({MergedLink::kEnd});
}

inline MergedTriangle::Location MergedTriangle::locate(const MergedTree& tree,
                                                       RegionFinder& regions) const {
  Location location{.hit = {.site = region(tree), .triangle = leaf->first_triangle + lane}};
  location.resident = regions.find(location.hit.site);
  if (location.resident == nullptr) return location;
  location.geometry = &location.resident->geometry();
  if (instance.bits == kInWorld.bits) return location;
  const MergedInstance& placed = tree.arena().at<MergedInstance>(instance);
  location.instance_id = placed.instance.id;
  location.instance_object = placed.instance.pose.object;
  if (instance.kind() == MergedLink::kInstance) {
    location.geometry = &location.resident->prototype(placed.instance.prototype);
    location.hit.instance = placed.place;
  }
  return location;
}

}  // namespace ferry
