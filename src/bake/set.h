#pragma once

#include "bake/source.h"

// The world is cut into regions twice over. The set is all that is the same in every frame, and the
// action is the rest. So nothing that walks through the set changes a region of it. The two have
// the same space, and only a bake tells them apart. See journal/animated-geometry.md.
namespace ferry {

// It stands where a prototype's key would. Importers make odd ones. Its regions are the scene's
// last, so the others have the same numbers in every frame.
inline constexpr AssetKey kAction = ~AssetKey{1};

// Of the k-d tree that gets an item of that prototype, or of the world. The set's is zero.
inline AssetKey tree_key(AssetKey prototype, bool is_animated) {
  return prototype == 0 && is_animated ? kAction : prototype;
}
inline AssetKey prototype_of(AssetKey tree) { return tree == kAction ? 0 : tree; }

}  // namespace ferry
