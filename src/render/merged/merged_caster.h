#pragma once

#include <memory>

#include "render/merged/merged_search.h"

namespace ferry {

// Takes rays through a merged tree, many at a time. As in RayCaster, each kind of step is done for
// all the rays that need it, and what a ray needs next is fetched while the others take their turn.
class MergedCaster {
 public:
  explicit MergedCaster(RegionFinder& regions);

  // The casts must have no cursor and no hit. Those that RayCaster must finish are added to
  // `unfinished`. Each of those is either untouched, or has its best hit among the merged regions
  // and `skips_merged` set.
  void cast(const MergedTree& tree, std::span<Cast* const> casts, std::vector<Cast*>& unfinished);

 private:
  static constexpr size_t kSlots = 32;

  // The searches that are at one kind of link.
  struct Stage {
    void add_if(MergedSearch& search, bool condition) {
      searches[size] = &search;
      size += size_t{condition};
    }
    std::span<MergedSearch* const> all() const { return {searches, size}; }

    MergedSearch** searches;
    size_t size = 0;
  };
  struct Stages {
    Stage at_node, at_leaf, elsewhere;
  };

  // A path ray's best hit, whose id is still to be worked out.
  struct Found {
    Cast* cast;
    MergedTriangle triangle;
    float distance;
    MergedTriangle::Location location;
  };

  void queue(MergedSearch& search, MergedLink link, Stages& next) const;
  void test_leaves(std::span<MergedSearch* const> searches);
  void turn(MergedSearch& search);
  void finish(const MergedSearch& search, std::vector<Cast*>& unfinished);
  void name_hits(std::vector<Cast*>& unfinished);

  RegionFinder& regions_;
  const MergedTree* tree_ = nullptr;
  const char* records_ = nullptr;
  std::unique_ptr<MergedSearch[]> slots_;
  std::vector<Found> found_;
};

}  // namespace ferry
