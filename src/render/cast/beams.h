#pragma once

#include "render/cast/cast.h"
#include "render/cast/open_trees.h"

namespace ferry {

// The rays of a few neighbouring pixels leave one point in nearly one direction, and so open the
// same nodes. A beam around them opens those once, and lists what it comes to in a short chain of
// nodes, from which each of its rays starts. Every box stays as it was in the tree, so a ray meets
// all that it would have, at the same distances. See journal/beams.md.
class Beams {
 public:
  struct Start {
    TreeLink root;
    size_t casts;  // It is for so many, and at least one.
  };

  // Call it before each search of some casts. The starts that were given are then void.
  void clear(OpenTrees& trees);
  // Where the first few of these casts start in the world.
  Start start_of(std::span<const Cast> casts, OpenTrees& trees);
  size_t memory() const { return allocated_bytes(nodes_, leaves_, pending_, listed_); }

 private:
  struct Met {
    Branch branch;
    float entry;  // No ray of the beam enters it sooner.
  };

  void walk(TreeLink root, OpenTrees& trees);
  bool open(TreeLink to, OpenTrees& trees);
  void meet(const Met& met);
  TreeLink unpacked(TreeLink to, OpenTrees& trees);
  TreeLink chain();
  Box all_beyond(float distance) const;

  SlabRay beam_;
  std::vector<Met> pending_;  // The nearest is last.
  std::vector<Met> listed_;   // The nearest is first.
  // Rays point into these two, so they never grow past their capacity.
  std::vector<TopNode> nodes_;
  std::vector<TopLeaf> leaves_;
};

}  // namespace ferry
