#pragma once

#include <memory>

#include "render/cast/cast_meter.h"
#include "render/merged/merged_search.h"
#include "scene/visit_counter.h"

namespace ferry {

// Takes rays through a merged tree, many at a time. As in RayCaster, each kind of step is done for
// all the rays that need it, and what a ray needs next is fetched while the others take their turn.
class MergedCaster {
 public:
  // The poses of hits in cut prototypes go into `carried`. It adds to `visits` an estimate of how
  // often rays tested the primitives of each region.
  MergedCaster(RegionFinder& regions, CarriedInstances& carried, VisitCounter& visits,
               CastMeter& meter);

  // The casts must have no cursor and no hit. Those that RayCaster must finish are added to
  // `unfinished`, perhaps with a hit so far and with `skips_merged` set.
  void cast(const MergedTree& tree, std::span<Cast* const> casts, std::vector<Cast*>& unfinished);

 private:
  // The searches that are at one kind of link.
  struct Stage {
    void add_if(MergedSearch& search, bool condition) {
      searches[size] = &search;
      size += size_t{condition};
    }
    std::span<MergedSearch*> all() const { return {searches, size}; }

    MergedSearch** searches;
    size_t size = 0;
  };
  struct Stages {
    Stage at_node, at_leaf, elsewhere;
  };

  // A path ray's best hit, whose id is still to be worked out.
  struct Found {
    Cast* cast;
    MergedPrimitive primitive;
    float distance;
    bool is_unfinished;
    Whereabouts where;
  };

  void queue(MergedSearch& search, MergedLink link, Stages& next) const;
  void sample_visit(size_t rays);
  void turn(MergedSearch& search);
  void finish(const MergedSearch& search, std::vector<Cast*>& unfinished);
  void name_hits(std::vector<Cast*>& unfinished);

  MergedScene scene_;
  CarriedInstances& carried_;
  VisitCounter& visits_;
  CastMeter& meter_;
  uint32_t last_visited_ = kNoSite;  // By the ray in the first slot.
  const MergedTree* tree_ = nullptr;
  std::unique_ptr<MergedSearch[]> slots_;
  std::vector<Found> found_;
};

}  // namespace ferry
