#pragma once

#include "render/cast/cast_meter.h"
#include "render/cast/instance_walk.h"
#include "render/cast/intersect.h"
#include "render/cast/site_search.h"
#include "render/cast/traits.h"
#include "scene/itinerary.h"
#include "scene/merged/merged_tree.h"
#include "scene/region_cache.h"

namespace ferry {

// One ray's search of the scene: the input of a caster, which it updates with the result.
struct Cast {
  static Cast of_path(const Ray& ray, const Hit& so_far, Cursor cursor = {}) {
    return {ray, so_far, cursor, Goal::kClosestHit};
  }
  // Sheets of glass do not block it, and only mark its hit: see panes.h.
  static Cast of_shadow(const ShadowRay& shadow, Cursor cursor = {}) {
    const Hit::Kind met = shadow.met_sheets ? Hit::Kind::kSheets : Hit::Kind::kNothing;
    const auto [ray, distance] = shadow.leg();
    return {ray, {.distance = distance, .kind = met}, cursor, Goal::kAnyHit};
  }
  // These two also pass through the objects that the frame's shot hides from such a ray.
  static Cast of_path(const Frame& frame, const PathRay& path, const Hit& so_far,
                      Cursor cursor = {}) {
    Cast cast = of_path(path.ray, so_far, cursor);
    cast.salt = frame.salt_of(path.key.sample);
    if (frame.has_ray_traits) cast.traits = traits_of(frame, path);
    if (path.role == PathRay::Role::kPath) {
      cast.filter = frame.objects.sight_filter(path.sight(), path.may_fork());
    } else if (path.role == PathRay::Role::kWalk) {
      cast.hit.distance = min(cast.hit.distance, path.walk.reach());
    } else {
      cast.filter = frame.objects.shadow_filter(path.retrace.label.blockers);
    }
    return cast;
  }
  static Cast of_shadow(const Frame& frame, const ShadowRay& shadow, Cursor cursor = {}) {
    Cast cast = of_shadow(shadow, cursor);
    cast.salt = frame.salt_of(shadow.key.sample);
    if (frame.has_ray_traits) cast.traits = traits_of(frame, shadow);
    cast.filter = frame.objects.shadow_filter(shadow.label.blockers);
    return cast;
  }

  // Whether nothing has been searched yet.
  bool is_fresh() const { return cursor.site == kNoSite && hit.kind == Hit::Kind::kNothing; }
  Query query() const { return {&ray, filter, &traits, salt, goal}; }

  Ray ray;
  Hit hit;
  // On input, where to resume the search, or no site to begin it. On output, where the search had
  // to stop, or no site if it is complete.
  Cursor cursor;
  Goal goal;
  // The sites of a merged tree have been searched, with all their instances, and `hit` is the best
  // in them.
  bool skips_merged = false;
  uint16_t salt = 0;
  const ObjectFilter* filter = nullptr;  // Null if every object counts.
  RayTraits traits{};
};

// Gives a RayCaster its regions. It is asked once for each visit.
class RegionGate {
 public:
  // Returns null if the ray must stop here. The region must stay valid until the Reader is
  // released.
  virtual const ResidentRegion* enter(uint32_t region) = 0;

 protected:
  ~RegionGate() = default;
};

// Takes rays along their itineraries, 64 at a time. One ray alone spends most of its time waiting,
// on memory and on branches that cannot be predicted. So each kind of step is done for all the rays
// that need it, in a loop whose turns overlap. A ray's outcome does not depend on the others.
class RayCaster {
 public:
  RayCaster(const SceneMap& map, RegionCache::Reader& regions, RegionGate& gate);

  // Casts the rays of both spans. The last few rays of a call are the slowest, so pass all that
  // there are. `merged` is the tree that Cast::skips_merged refers to. Throws ImpossibleRay if a
  // cursor is not on its ray's way, and whatever reading a region throws. The casts are then
  // unusable, but the caster is not.
  void cast(std::span<Cast> casts, std::span<Cast> more = {}, const MergedTree* merged = nullptr);

  // What the casts' hits and cursors refer to. The caller clears it when none of them is in use.
  CarriedInstances& carried() { return carried_; }
  CastMeter& meter() { return meter_; }
  // The region that a cast which has stopped needs next.
  Site next_site(const Cast& cast) const;
  // Returns a cursor that has a new ray search this instance before it reads the map. `part` is any
  // part of its prototype. A ray that leaves a hit in the instance then needs no hop back from the
  // region that lists it, and a shadow ray that the instance blocks needs no hop at all.
  Cursor start_in_instance(const CarriedInstance& instance, Site part);

 private:
  using Slots = uint64_t;  // A bit for each.

  struct alignas(64) Slot {
    Cast* cast;
    Site cursor;  // Until the itinerary has caught up with it.
    Site site;
    float passed;                  // For the cursor of a ray that is leaving.
    const ResidentRegion* region;  // That it is searching.
    Hit hit;
    TriangleRay ray;
    Itinerary itinerary;
    SiteSearch search;
  };
  static_assert(sizeof(Slot) / 64 % 2 == 1, "an even stride crowds the slots into few cache sets");

  // Every slot that is in use is in one of these.
  struct Stages {
    Slots at_map_node = 0;
    Slots choosing = 0;
    Slots at_site = 0;
    Slots at_instances = 0;
    Slots at_node = 0;
    Slots at_leaf = 0;
    Slots at_turning = 0;
    // Some are also in these.
    Slots resuming = 0;  // It is searching the cursor's site ahead of the itinerary.
    Slots leaving = 0;   // It has stopped, and is only looking for the site after.
    Slots walking = 0;   // It is among the cut instances of its site.
    Slots in_part = 0;   // The region that it is to enter, or is searching, is a part.

    Slots searching() const { return at_node | at_leaf | at_turning; }
    Slots in_regions() const { return at_instances | searching(); }
    Slots in_use() const { return at_map_node | choosing | at_site | in_regions(); }
  };

  void start(int place, Cast& cast);
  void resume_walk(int place, uint32_t instances);
  void take_to_map(int place);
  void pass_sites(Slots done);
  void resume(int place);
  void leave(int place);
  void step_through_map();
  void arrive(int place);
  Slots enter_sites();
  void step_through_instances();
  void end_searches(Slots ended);
  void step_through_sites(Slots entered);
  Slots test_leaves();
  void advance(Slots moving);
  static void stop(const Slot& slot, float clear, float passed);
  static void finish(const Slot& slot, Cursor cursor);

  const SceneMap& map_;
  RegionCache::Reader& regions_;
  RegionGate& gate_;
  const MergedTree* merged_ = nullptr;
  Stages stages_;
  std::unique_ptr<Slot[]> slots_;
  std::unique_ptr<InstanceWalk[]> walks_;  // One for each slot.
  CarriedInstances carried_;
  CastMeter meter_;
};

}  // namespace ferry
