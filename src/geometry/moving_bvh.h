#pragma once

#include "geometry/bvh_builder.h"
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

// A tree in which anything moves has one of these for each node.
struct NodeMotion {
  static constexpr int kTicks = 256;  // To the shutter.

  std::array<NodeKey, 2> keys;
  // A child has nothing in it before the one tick, or after the other.
  std::array<uint8_t, BvhNode::kWidth> first_tick;
  std::array<uint8_t, BvhNode::kWidth> last_tick;
  TimeSpan span;  // Of the keys.
};
static_assert(sizeof(NodeMotion) == 164);

// As `cross_children` in bvh.h, at that time.
inline CrossedChildren cross_children(const BvhNode& node, const NodeMotion& motion,
                                      const SlabRay& ray, float time, float limit) {
  const Float8 weight = broadcast(motion.span.weight(time));
  Float8 near = broadcast(0);
  Float8 far = broadcast(limit);
#pragma GCC unroll 3
  for (int axis = 0; axis < 3; ++axis) {
    const auto distance_to = [&](size_t side) {
      return blend(motion.keys[0].planes_of(axis, side), motion.keys[1].planes_of(axis, side),
                   weight) -
             broadcast(ray.origin[axis]);
    };
    near = max8(distance_to(ray.near_side[axis]) * broadcast(ray.near_scale[axis]), near);
    far = min8(distance_to(size_t{ray.near_side[axis]} ^ 1) * broadcast(ray.far_scale[axis]), far);
  }
  CrossedChildren crossed = children_between(node, near, far);
  const __m256i tick = _mm256_set1_epi32(static_cast<int>(time * NodeMotion::kTicks));
  crossed.missed |= _mm256_cmpgt_epi32(widen_bytes(motion.first_tick.data()), tick) |
                    _mm256_cmpgt_epi32(tick, widen_bytes(motion.last_tick.data()));
  return crossed;
}

// Whether the node's swept boxes cull about as well as those that move.
bool hardly_moves(const BvhNode& node, const NodeMotion& motion);

// The blend of its boxes must hold its own box but for rounding, as it does if its points blend.
struct MovingItem {
  TimeSpan span;
  MovingBox box;
};

struct MovingBvh {
  Bvh swept;
  std::vector<NodeMotion> motions;
};

// `swept` has each item's box for its whole span, or a cell's piece of that. The items of each span
// get a subtree, in which they are grouped by where they are halfway, since the swept boxes of fast
// things overlap too much to tell them apart.
MovingBvh build_moving_bvh(std::span<const Box> swept, std::span<const MovingItem> items,
                           const BvhOptions& options);

}  // namespace ferry
