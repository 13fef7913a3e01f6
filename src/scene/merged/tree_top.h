#pragma once

#include <vector>

#include "scene/merged/tree_arena.h"

// The two steps that build the top of a merged tree.
namespace ferry {

// Adds about `count` branches to `opened`, which between them hold all that `roots` do. The largest
// are opened first: a node into its children, and a leaf into tighter boxes of the same leaf.
void open_branches(const TreeArena& arena, std::span<const Branch> roots, uint32_t count,
                   std::vector<Branch>& opened);

struct TreeTop {
  std::vector<TreeArena::Block> blocks;
  MergedLink root;
};

// A surface-area build over the branches. Nothing if the arena has no room.
std::optional<TreeTop> build_top(TreeArena& arena, std::vector<Branch> branches);

}  // namespace ferry
