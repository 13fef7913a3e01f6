#pragma once

#include <memory>
#include <vector>

#include "scene/merged/tree_arena.h"
#include "scene/region.h"

namespace ferry {

// The trees of one region or prototype, copied node for node into the records of a merged tree, with
// boxes that are no longer rounded. It is made once, and refers to nothing in the blob.
class Expansion {
 public:
  using Prototypes = std::map<AssetKey, std::shared_ptr<const Expansion>>;

  // Null if the arena has no room. `prototypes` must have every one that the region's instances use.
  static std::shared_ptr<const Expansion> make(TreeArena& arena, const Region& region,
                                               uint32_t number, Prototypes prototypes = {});

  // Either has an empty box if the region has nothing of the kind.
  const Branch& triangles() const { return triangles_; }
  const Branch& instances() const { return instances_; }

 private:
  class Copier;

  Expansion(TreeArena::Block block, Prototypes prototypes)
      : block_(std::move(block)), prototypes_(std::move(prototypes)) {}

  TreeArena::Block block_;
  Prototypes prototypes_;
  Branch triangles_{};
  Branch instances_{};
};

}  // namespace ferry
