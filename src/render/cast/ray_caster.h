#pragma once

#include "render/cast/beams.h"
#include "render/cast/cast_meter.h"
#include "render/cast/intersect.h"
#include "render/cast/search.h"

namespace ferry {

// Takes one thread's rays through one tree: the top or the map, and under that the regions' own
// trees, where they lie. A region that is not in memory is a leaf of it. A ray searches all that is
// in memory, and then stops for the nearest such region that may still have a better hit.
//
// One ray alone spends most of its time waiting, on memory and on branches that cannot be
// predicted. So each kind of step is done for all of 64 rays that need it, in a loop whose turns
// overlap. A ray's outcome does not depend on the others, nor its final hit on the top. See
// journal/one-tree.md.
class RayCaster {
 public:
  // How many paths a tracer should extend at a time: enough to keep the caster full, and few enough
  // that what they hit is still cached for shading.
  static constexpr size_t kWaveSize = 512;

  // It counts in `visits` the regions that rays search. For those of the top that is an estimate.
  RayCaster(const SceneMap& map, RegionFinder& regions, VisitCounter& visits);

  // Casts the rays of both spans. The last few rays of a call are the slowest, so pass all that
  // there are. Throws ImpossibleRay if a cursor does not fit the scene, and whatever reading a mask
  // throws. The casts are then unusable, but the caster is not.
  void cast(std::span<Cast> casts, std::span<Cast> more = {});

  // The top for the casts that follow. Null for none.
  void set_top(std::shared_ptr<const TreeTop> top) { scene_.trees.set_top(std::move(top)); }
  bool has_top() const { return scene_.trees.has_top(); }
  // For TopKeeper, since this was last called.
  Traffic take_traffic() { return std::exchange(scene_.traffic, {}); }

  // What the casts' hits and cursors refer to. The caller clears it when none of them is in use.
  CarriedInstances& carried() { return scene_.carried; }
  CastMeter& meter() { return meter_; }
  // Returns a cursor that has a new ray search this instance before the world, unless it is nested.
  // `part` is any part of its prototype. A ray that leaves a hit in the instance then needs no hop
  // back from the region that lists it, and a shadow ray that the instance blocks needs none at
  // all.
  Cursor start_in_instance(const CarriedInstance& instance, Site part);
  size_t memory() const;

 private:
  void search_all(std::span<Cast> casts, std::span<Cast> more);
  void name_hits();
  void sample_ray(const Cast& cast, TreeLink root);
  void sample_visit(size_t slots);

  uint64_t releases_ = 0;  // The finder's, at the last cast.
  size_t rays_since_sample_ = 0;
  std::vector<const Cast*> sampled_casts_;
  SearchedScene scene_;
  std::unique_ptr<Search[]> searches_;
  std::array<Site, 16>
      sampled_sites_{};  // Some that the ray in the first slot has been counted in.
  Beams beams_;
  CastMeter meter_;
};

}  // namespace ferry
