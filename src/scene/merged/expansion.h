#pragma once

#include <memory>
#include <vector>

#include "scene/merged/tree_arena.h"
#include "scene/region.h"
#include "scene/scene_map.h"

namespace ferry {

// The trees of one region or prototype, copied node for node into the records of a merged tree,
// with boxes that are no longer rounded. It is made once, and refers to nothing in the blob.
class Expansion {
 public:
  using Prototypes = std::map<AssetKey, std::shared_ptr<const Expansion>>;

  // Both give null if the arena has no room.
  static std::shared_ptr<const Expansion> of_prototype(TreeArena& arena, const Region& prototype);
  // `prototypes` must have all the whole ones that the region's instances use.
  static std::shared_ptr<const Expansion> of_region(TreeArena& arena, const SceneMap& map,
                                                    uint32_t number, const Region& region,
                                                    Prototypes prototypes);

  // Of its primitives, its instances and its cut instances. The box of any that it lacks is empty.
  std::span<const Branch, 3> roots() const { return roots_; }

 private:
  class Copier;

  static std::shared_ptr<Expansion> allocate(TreeArena& arena, const Region& region);

  explicit Expansion(TreeArena::Block block) : block_(std::move(block)) {}

  TreeArena::Block block_;
  Prototypes prototypes_;
  std::array<Branch, 3> roots_{};
};

}  // namespace ferry
