#pragma once

#include <bit>
#include <span>

#include "base/math/bits.h"
#include "geometry/simd.h"
#include "geometry/slab.h"

namespace ferry {

// An inner node or a run of items, in one word.
struct BvhLink {
  static constexpr BvhLink to(uint32_t index, uint32_t count) { return {index << 4 | count}; }

  uint32_t bits;

  bool is_leaf() const { return count() != 0; }
  uint32_t index() const { return bits >> 4; }
  uint32_t count() const { return bits & 15; }
};

// A compressed BVH node with up to eight children. A child's box is stored as 8-bit steps from the
// node's corner, rounded outward. The root is node 0, and children come after their parent.
struct BvhNode {
  static constexpr int kWidth = 8;
  static constexpr uint8_t kNoChild = 0xff;

  std::array<float, 3> corner;
  std::array<float, 3> step;  // Powers of two, so that only the addition in `plane` rounds.
  uint32_t first_node;
  uint32_t first_item;
  std::array<std::array<std::array<uint8_t, kWidth>, 2>, 3> planes;  // [axis][lower, upper][child]
  std::array<uint8_t, kWidth> offset;  // From first_node or first_item, or kNoChild.
  std::array<uint8_t, kWidth> count;   // Items in a leaf; zero for an inner node.

  float plane(int axis, int steps) const {
    return corner[axis] + static_cast<float>(steps) * step[axis];
  }
  // The same for eight.
  Float8 planes_at(int axis, const uint8_t* steps) const {
    return _mm256_fmadd_ps(_mm256_cvtepi32_ps(widen_bytes(steps)), broadcast(step[axis]),
                           broadcast(corner[axis]));
  }
  BvhLink link(int lane) const {
    return BvhLink::to((count[lane] == 0 ? first_node : first_item) + offset[lane], count[lane]);
  }
  // A bit for each lane that has a child.
  uint64_t lane_mask() const {
    return bits_where(0xff, [&](int lane) { return offset[lane] != kNoChild; });
  }
  Bits lanes() const { return Bits(lane_mask()); }
  Box box(int lane) const {
    const auto at = [&](int axis, int side) { return plane(axis, planes[axis][side][lane]); };
    return {{at(0, 0), at(1, 0), at(2, 0)}, {at(0, 1), at(1, 1), at(2, 1)}};
  }
};
static_assert(sizeof(BvhNode) == 96);

inline constexpr uint32_t kMaxLeafItems = 8;
inline constexpr uint32_t kMaxBvhItems = 1 << 28;
inline constexpr int kMaxBvhDepth = 64;

// Where a ray enters each child of a node.
struct CrossedChildren {
  static constexpr int kLaneBits = 7;
  // The greatest entry distance that a key rounds down to this one.
  static float rounded_up(float entry) {
    if (entry == kInfinity) return entry;
    return std::bit_cast<float>(std::bit_cast<int32_t>(entry) | kLaneBits);
  }

  uint32_t mask() const { return mask_of(missed) ^ 0xff; }
  BvhLink link(int lane) const { return std::bit_cast<std::array<BvhLink, 8>>(links)[lane]; }
  // Those that the ray enters, the farthest first. A key is the bits of an entry distance, with the
  // child's lane in place of the last three.
  __m256i sorted_keys() const {
    const __m256i rounded =
        _mm256_andnot_si256(_mm256_set1_epi32(kLaneBits), _mm256_castps_si256(entries));
    return sorted_down(rounded | _mm256_setr_epi32(0, 1, 2, 3, 4, 5, 6, 7) | missed);
  }

  Float8 entries;
  __m256i links;
  __m256i missed;  // All ones if the ray does not pass the child, or there is none.
};

// For a ray that is in the box of each child from `near` to `far`.
inline CrossedChildren children_between(const BvhNode& node, Float8 near, Float8 far) {
  const __m256i offset = widen_bytes(node.offset.data());
  const __m256i count = widen_bytes(node.count.data());
  const __m256i first = _mm256_blendv_epi8(_mm256_set1_epi32(static_cast<int>(node.first_item)),
                                           _mm256_set1_epi32(static_cast<int>(node.first_node)),
                                           _mm256_cmpeq_epi32(count, _mm256_setzero_si256()));
  const __m256i link =
      _mm256_or_si256(_mm256_slli_epi32(_mm256_add_epi32(first, offset), 4), count);
  const __m256i absent = _mm256_cmpeq_epi32(offset, _mm256_set1_epi32(BvhNode::kNoChild));
  return {near, link,
          _mm256_or_si256(_mm256_castps_si256(_mm256_cmp_ps(near, far, _CMP_NLE_UQ)), absent)};
}

struct Intervals {
  Float8 near, far;
};

// SlabRay::cross for the eight boxes of `planes(axis, side)`, from `from` to `limit`.
inline Intervals cross_boxes(const SlabRay& ray, float from, float limit, auto planes) {
  Float8 near = broadcast(from);
  Float8 far = broadcast(limit);
#pragma GCC unroll 3
  for (int axis = 0; axis < 3; ++axis) {
    const auto distance_to = [&](size_t side) {
      return planes(axis, side) - broadcast(ray.origin[axis]);
    };
    near = max8(distance_to(ray.near_side[axis]) * broadcast(ray.near_scale[axis]), near);
    far = min8(distance_to(size_t{ray.near_side[axis]} ^ 1) * broadcast(ray.far_scale[axis]), far);
  }
  return {near, far};
}

// Keeps the children that the ray is in anywhere from `from` to `limit`.
inline CrossedChildren cross_children(const BvhNode& node, const SlabRay& ray, float limit,
                                      float from = 0) {
  const auto [near, far] = cross_boxes(ray, from, limit, [&](int axis, size_t side) {
    return node.planes_at(axis, node.planes[axis][side].data());
  });
  return children_between(node, near, far);
}

enum class Walk { kContinue, kStop };

// Calls `visit(first, count)` for every leaf that the ray enters at or before `limit`, near ones
// first. The visitor may lower `limit` as it goes, and returns a Walk. This is for one ray and a
// small tree; RayCaster is for many rays.
template <typename Visit>
Walk walk_bvh(std::span<const BvhNode> nodes, const SlabRay& ray, const float& limit, Visit visit) {
  if (nodes.empty()) return Walk::kContinue;
  struct Pending {
    BvhLink link;
    float entry;
  };
  std::array<Pending, kMaxBvhDepth * BvhNode::kWidth> stack;
  int size = 0;
  for (BvhLink link{0};;) {
    if (link.is_leaf()) {
      if (visit(link.index(), link.count()) == Walk::kStop) return Walk::kStop;
    } else {
      const CrossedChildren crossed = cross_children(nodes[link.index()], ray, limit);
      const int base = size;
      for (const int lane : Bits(crossed.mask())) {
        const Pending child{crossed.link(lane), crossed.entries[lane]};
        int place = size++;
        for (; place > base && stack[place - 1].entry < child.entry; --place) {
          stack[place] = stack[place - 1];
        }
        stack[place] = child;
      }
    }
    do {
      if (size == 0) return Walk::kContinue;
    } while (stack[--size].entry > limit);
    link = stack[size].link;
  }
}

// Whether a walk of these nodes stays within the array, the `item_count` items and the stack.
bool is_sound_bvh(std::span<const BvhNode> nodes, size_t item_count,
                  uint32_t leaf_items = kMaxLeafItems);

}  // namespace ferry
