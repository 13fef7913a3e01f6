#pragma once

#include "scene/primitives/kinds.h"

namespace ferry {

// Numbers a region's trees: one for each kind of primitive, and then its two lists of instances.
struct RegionTrees {
  static constexpr uint32_t kTriangles = Primitives::kNumber<Triangles>;
  static constexpr uint32_t kWholeInstances = Primitives::kCount;
  static constexpr uint32_t kCutInstances = kWholeInstances + 1;
  static constexpr uint32_t kCount = kCutInstances + 1;

  static std::span<const BvhNode> nodes(const Region& region, uint32_t tree) {
    if (tree < Primitives::kCount)
      return Primitives::with(tree, [&]<typename Kind>() { return Kind::nodes(region); });
    return tree == kWholeInstances ? region.instance_nodes : region.cut_instance_nodes;
  }
  // One for each of its nodes, or none if nothing in it moves.
  static std::span<const NodeMotion> motions(const Region& region, uint32_t tree) {
    if (tree == Primitives::kNumber<MovingTriangles>) return region.motion.node_motions;
    if (tree < Primitives::kCount) return {};
    return tree == kWholeInstances ? region.motion.instance_nodes
                                   : region.motion.cut_instance_nodes;
  }
  // A bit for each of the first `count` that is not empty.
  static uint32_t mask(const Region& region, uint32_t count = kCount) {
    return bits_where((1U << count) - 1, [&](int tree) { return !nodes(region, tree).empty(); });
  }
};

}  // namespace ferry
