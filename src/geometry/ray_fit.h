#pragma once

#include "geometry/binary_tree.h"

namespace ferry {

// The part of a ray that had to be searched.
struct RaySegment {
  Vec3f origin;
  Vec3f direction;
  float length;
};

// A box's area says how often rays cross it only if they are spread evenly, and those of a view
// crowd into a small part of a scene. This moves the subtrees of the nodes that many of the rays
// cross, each to where the fewest nodes are crossed in all (reinsertion, Bittner, Hapala and Havran
// 2013). See journal/fitted-top.md.
//
// Returns about how many of the rays cross each node, for Collapse. The tree is then good only for
// that, since children may come before their parent, and inner nodes name no items.
std::vector<float> fit_to_rays(BinaryTree& tree, std::span<const RaySegment> rays);

}  // namespace ferry
