#pragma once

#include "geometry/curves/curve_ray.h"
#include "geometry/pose_lanes.h"
#include "render/cast/cast.h"
#include "render/cast/gaps.h"
#include "render/cast/known_shapes.h"
#include "render/cast/open_trees.h"
#include "render/cast/ray_stack.h"
#include "scene/top/top_keeper.h"
#include "scene/visit_counter.h"

namespace ferry {

struct Arrival;
class BrickSearch;

// A hit's id takes several reads to work out, so that is left until it is needed.
struct UnnamedHit {
  void fetch() const {
    Primitives::with(kind, [&]<typename Kind>() {
      Kind::fetch_surface(*where.region, Kind::records(*where.region)[primitive]);
    });
  }
  Hit named(float distance, bool needs_shape) const {
    return Primitives::with(kind, [&]<typename Kind>() {
      return where.hit_on<Kind>(primitive, distance, needs_shape);
    });
  }
  Hit unnamed(float distance) const {
    return {.distance = distance,
            .site = where.site,
            .primitive = primitive,
            .instance = where.instance,
            .kind = Hit::Kind::kPrimitive,
            .primitive_kind = kind,
            .placement = where.placement,
            .is_own = true};
  }

  Whereabouts where;
  uint32_t primitive;
  uint8_t kind;
  bool may_emit;
};

// What all the searches of one caster share.
struct SearchedScene {
  const SceneMap& map;
  RegionFinder& regions;
  VisitCounter& visits;
  OpenTrees trees{map, regions};
  CarriedInstances carried{};
  // The hits of searches that have ended, which the caster must give to their casts.
  std::vector<std::pair<Cast*, UnnamedHit>> hits{};
  KnownShapes shapes{};
  Traffic traffic{};
  Instance posed{};  // The instance that a ray is entering, if it moves or has an excess.
};

// One ray's search of all that is in memory, in steps, so that a caller can interleave rays. What
// is not in memory becomes errands. The order of the steps cannot change the least hit.
class Search {
 public:
  // Call it once. `slot` tells it from the caster's other searches.
  void join(SearchedScene& scene, size_t slot);

  // The cast must outlive the search, which updates it with the result. Throws ImpossibleRay if its
  // cursor does not fit the scene. A new ray walks the world from `root`.
  void start(Cast& cast, TreeLink root);
  RayStack& stack() { return stack_; }

  // Each of these takes the step to the link that was just popped.
  void open_map_node();
  void enter_site();
  void open_list_node(const BvhNode& node);
  void open_moving_node(const NodeMotion& motion);
  void enter_instance(const StoredInstance& stored);
  void fetch_other_leaf() const;
  void search_other_leaf();
  void enter_curves(const TimedCurveTree& timed);
  static void search_macrocells(std::span<const Arrival> arrivals);
  void turn();
  // Returns true if that ends the search.
  bool end_space();

  // That of a region's tree which was just popped.
  const BvhNode& node() const {
    const OpenTree& tree = scene_->trees[stack_.last().tree];
    return RegionTrees::nodes(*tree.region, tree.tree)[stack_.last().link.index()];
  }
  // Only until a hit is offered, which changes the stack.
  const OpenTree& leaf_tree() const { return scene_->trees[stack_.last().tree]; }
  const TriangleRay& ray() const { return space_->ray; }
  // These four are for the tree of curves that the ray is in.
  const CurveRay& curve_ray() const { return curve_ray_; }
  const CurvePoint* curve_points() const { return curve_points_; }
  void fetch_run(SegmentRef segment) const;
  void meet_segments(const SegmentRef* leaf, uint32_t lanes);
  // The tree that a leaf of the top was copied from. If it has gone, the search goes on by the map.
  const OpenTree* source_tree(int32_t number) {
    if (number == TreeLink::kNowhere) number = space_->own_tree;
    const OpenTree& tree = scene_->trees[number];
    return tree.resident != nullptr || open_member(number) ? &tree : nullptr;
  }
  // The primitive is in one of the trees of the space that the ray is in. If `is_opaque`, only a
  // filter can let the ray through it. Returns true if the ray is now blocked.
  template <typename Kind>
  bool offer(const OpenTree& tree, uint32_t primitive, float distance, bool is_opaque);

 private:
  // The world, or an instance that the ray is in.
  struct alignas(64) Space {
    TriangleRay ray;
    Interval inside = {0, kInfinity};  // Distances are clamped into it.
    Hit::Placement placement = Hit::Placement::kDirect;
    uint8_t depth = 0;
    bool has_sites = true;  // It is not the space of a whole prototype.
    int32_t own_tree = 0;
    Space* outer = nullptr;
    std::unique_ptr<Space> inner;  // Made when it is first needed.
    bool has_to_world = false;
    CarriedInstance instance;
    TransformLanes to_world;  // It is worked out for the first member of a nest that needs it.

    // The rest is for a space that has sites.
    uint32_t map_tree = SceneMap::kWorld;
    // The errands from here on have come from this space, and may be taken back to make room.
    uint32_t first_errand = 0;
    Gaps gaps;
    // How the outer space lists it.
    Site site = kNoSite;
    Rank rank = Rank::none();
  };

  // Which instance an errand has come from, among those of the innermost space that it lies in and
  // that the ray has not left.
  struct Origin {
    Site site = kNoSite;
    Rank rank = Rank::none();
  };

  CrossedChildren cross_list_node(const BvhNode& node);
  void walk_from(TreeLink root);
  void walk_from_root() { walk_from(scene_->trees.root(space_->map_tree)); }
  bool open_member(int32_t number);
  void walk_map_instead();
  void enter_region(Site site, const ResidentRegion& resident, const Region& region,
                    uint32_t trees);
  void push_later_trees(uint32_t trees);
  Space& inner_space();  // For the caller to give a new instance.
  void aim_at(Space& space);
  Whereabouts whereabouts(const OpenTree& tree) const;
  template <typename Kind>
  bool is_accepted(const OpenTree& tree, uint32_t primitive, float distance);
  template <typename Kind>
  bool wins_tie(const Whereabouts& where, uint32_t primitive);
  void block();
  LeafRay leaf_ray() const {
    return {ray(), stack_.limit(), cast_->traits, space_->instance.id, goal_};
  }
  // False if the ray does not meet that volume.
  bool start_bricks(const RegionMacrocell& cell, std::optional<BrickSearch>& bricks);
  void end_bricks(const BrickSearch& bricks);

  // These are in search_instances.cpp.
  struct Entry;
  const InstanceMotion* pose_instance(const OpenTree& list, Instance& posed) const;
  void put_within_nest(PoseLanes& pose);
  void open_space(const Entry& entry);
  Flow flow_of_instance() const;

  // These are in search_errands.cpp.
  void resume();
  void add_errand(Errand errand);
  void make_room_for_errands();
  bool run_next_errand();
  void run(const Errand& errand, const ResidentRegion* resident);
  void end_site();
  void stop_at(const Errand& errand);

  RayStack stack_;  // Its limit is the hit's distance, as the ray's space must see it.
  SearchedScene* scene_ = nullptr;
  Cast* cast_ = nullptr;
  Space* space_ = nullptr;
  // The world, or the space of the errand that is being run. It is null once the search is over.
  Space* outermost_ = nullptr;
  float distance_ = 0;
  Goal goal_ = Goal::kClosestHit;
  bool has_filter_ = false;
  bool is_world_due_ = false;  // It has begun with its own instance.
  // It is at the site of an errand. It must get past one instance there, room or no room.
  bool is_at_errands_site_ = false;

  bool has_unnamed_hit_ = false;
  UnnamedHit hit_{};
  const Space* hit_space_ = nullptr;  // Until the ray leaves that.

  Errands errands_;
  Space world_;
  std::vector<Origin> origins_;  // One for each errand.
  Cursor running_;               // The site and `clear` of the errand that is being run.

  int32_t curve_tree_ = 0;
  const CurvePoint* curve_points_ = nullptr;
  CurveRay curve_ray_;
};

inline void Search::start(Cast& cast, TreeLink root) {
  cast_ = &cast;
  space_ = outermost_ = &world_;
  distance_ = cast.hit.distance;
  goal_ = cast.goal;
  has_filter_ = cast.filter != nullptr;
  is_world_due_ = is_at_errands_site_ = has_unnamed_hit_ = false;
  hit_space_ = nullptr;
  errands_.clear();
  world_.ray.aim(cast.ray);
  stack_.clear();
  if (cast.cursor.site != kNoSite) return resume();
  stack_.aim(world_.ray, distance_);
  walk_from(root);
}

inline void Search::walk_from(TreeLink root) {
  space_->gaps.start();
  space_->first_errand = static_cast<uint32_t>(errands_.size());
  stack_.push({.tree = OpenTrees::kEndOfSpace});
  stack_.push(root);
}

inline void Search::push_later_trees(uint32_t trees) {
  if (const uint32_t later = trees & (trees - 1); later != 0)
    stack_.push({BvhLink::to(later, 0), OpenTrees::kMoreTrees});
}

inline Search::Space& Search::inner_space() {
  if (!space_->inner) [[unlikely]] {
    space_->inner = std::make_unique<Space>();
    space_->inner->outer = space_;
    space_->inner->own_tree = space_->own_tree - static_cast<int32_t>(kRaysAtOnce);
  }
  space_->inner->has_to_world = false;
  return *space_->inner;
}

inline void Search::aim_at(Space& space) {
  space_ = &space;
  stack_.aim(space.ray, space.inside.unclamped_limit(distance_));
}

inline Whereabouts Search::whereabouts(const OpenTree& tree) const {
  const CarriedInstance& instance = space_->instance;
  return {tree.resident, tree.region,    instance.id,      instance.pose.object,
          tree.site,     instance.place, space_->placement};
}

template <typename Kind>
bool Search::offer(const OpenTree& tree, uint32_t primitive, float distance, bool is_opaque) {
  distance = space_->inside.clamp(distance);
  if (distance >= distance_ || !is_opaque || has_filter_) [[unlikely]] {
    if (distance > distance_ || !is_accepted<Kind>(tree, primitive, distance)) return false;
  }
  distance_ = distance;
  if (goal_ == Goal::kAnyHit) {
    block();
    return true;
  }
  has_unnamed_hit_ = true;
  hit_ = {whereabouts(tree), primitive, Primitives::kNumber<Kind>, tree.has_emitters};
  hit_space_ = space_;
  // The limit is never less than that of an outer space, so it serves for those as well.
  stack_.cut_at(space_->inside.unclamped_limit(distance));
  return false;
}

template <typename Kind>
[[gnu::noinline]] bool Search::is_accepted(const OpenTree& tree, uint32_t primitive,
                                           float distance) {
  Hit& hit = cast_->hit;
  // Another primitive of the same leaf may have blocked the ray already.
  if (hit.kind == Hit::Kind::kBlocked) return false;
  const Whereabouts where = whereabouts(tree);
  if (distance == distance_ && !wins_tie<Kind>(where, primitive)) return false;
  const Verdict verdict = accept<Kind>(cast_->query(), space_->ray, where, primitive, distance);
  if (verdict == Verdict::kSheet) hit.kind = Hit::Kind::kSheets;
  return verdict == Verdict::kHit;
}

// The least (id, shape) wins. An equal of the hit so far wins too, which moves the hit to the site
// that the ray has come to last.
template <typename Kind>
bool Search::wins_tie(const Whereabouts& where, uint32_t primitive) {
  if (goal_ == Goal::kAnyHit || !(has_unnamed_hit_ || cast_->hit.is_primitive())) return false;
  // The top may lead to one leaf by several boxes.
  if (has_unnamed_hit_ && hit_space_ == space_ && hit_.where.region == where.region &&
      hit_.primitive == primitive && hit_.kind == Primitives::kNumber<Kind>) {
    return false;
  }
  const TriangleId id = where.id_of<Kind>(primitive);
  const TriangleId best = has_unnamed_hit_ ? hit_.named(distance_, false).id : cast_->hit.id;
  if (id != best) return id < best;
  const auto shape_of_hit = [&]<typename Its>() {
    return scene_->shapes.of<Its>(hit_.where, hit_.primitive);
  };
  return scene_->shapes.of<Kind>(where, primitive) <=
         (has_unnamed_hit_ ? Primitives::with(hit_.kind, shape_of_hit) : cast_->hit.shape);
}

inline void Search::block() {
  cast_->hit.distance = distance_;
  cast_->hit.kind = Hit::Kind::kBlocked;
  outermost_ = nullptr;
  stack_.clear();
  stack_.push({.tree = OpenTrees::kEndOfSpace});
}

}  // namespace ferry
