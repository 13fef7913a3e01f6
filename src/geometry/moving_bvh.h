#pragma once

#include <functional>
#include <vector>

#include "geometry/bvh.h"
#include "geometry/motion.h"

// A tree of things that move is an ordinary BVH, whose boxes hold them for the whole shutter, and
// tighter boxes that move with them. A walk may cull by either, and finds the same hits. But by the
// first, a ray tests everything that ever passes through it.
namespace ferry {

// The boxes of one node's children at one key.
struct NodeKey {
  Float8 planes_of(int axis, size_t side) const {
    return _mm256_fmadd_ps(_mm256_cvtepi32_ps(widen_bytes(planes[axis][side].data())),
                           broadcast(step[axis]), broadcast(corner[axis]));
  }

  // As in a BvhNode.
  std::array<float, 3> corner;
  std::array<float, 3> step;
  std::array<std::array<std::array<uint8_t, BvhNode::kWidth>, 2>, 3> planes;
};
static_assert(sizeof(NodeKey) == 72);

// As `cross_children` in bvh.h, at that time. `keys` are this node's, and there is at least one.
inline CrossedChildren cross_children(const BvhNode& node, std::span<const NodeKey> keys,
                                      const SlabRay& ray, float time, float limit, float from = 0) {
  const KeyPair pair = KeyPair::at(time, static_cast<uint32_t>(keys.size()));
  Float8 near = broadcast(from);
  Float8 far = broadcast(limit);
#pragma GCC unroll 3
  for (int axis = 0; axis < 3; ++axis) {
    const auto distance_to = [&](size_t side) {
      return blend(keys[pair.from].planes_of(axis, side), keys[pair.to].planes_of(axis, side),
                   broadcast(pair.weight)) -
             broadcast(ray.origin[axis]);
    };
    near = max8(distance_to(ray.near_side[axis]) * broadcast(ray.near_scale[axis]), near);
    far = min8(distance_to(size_t{ray.near_side[axis]} ^ 1) * broadcast(ray.far_scale[axis]), far);
  }
  return children_between(node, near, far);
}

// Gives the keys of the own box of an item, by its place in the order of the leaves. Between two
// keys, their blend must hold the item's own box but for rounding. So it is if the item's points
// are blended from as many keys.
using ItemKeys = std::function<void(uint32_t item, std::vector<Box>& keys)>;

// Returns equally many keys for each node, node by node: as few as follow the items well. It
// returns none if the nodes' own boxes are about as tight.
std::vector<NodeKey> follow_items(std::span<const BvhNode> nodes, const ItemKeys& keys_of);

inline bool are_sound_keys(std::span<const BvhNode> nodes, std::span<const NodeKey> keys) {
  return keys.empty() || (!nodes.empty() && keys.size() % nodes.size() == 0 &&
                          keys.size() / nodes.size() <= kMaxMotionKeys);
}

}  // namespace ferry
