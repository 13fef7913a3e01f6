#pragma once

#include "scene/primitives/kinds.h"

// The records of a merged tree. A blob is laid out to be small, and these are laid out to be fast:
// a ray reads each with no decoding and no second trip to memory. They all lie in one TreeArena.
namespace ferry {

// What a ray must visit next, in one word.
struct MergedLink {
  enum Kind : uint32_t {
    // The index of these four counts cache lines from the start of the arena.
    kNode,
    kLeaf,
    kInstance,
    kCutInstance,
    kMapNode,   // Its index is a place in the SceneMap.
    kUnmerged,  // A box of a region that is not in the tree.
    // These two are found only on a ray's stack.
    kEndOfInstance,
    kEnd,
  };
  static constexpr int kKindBits = 3;
  static constexpr size_t kLineBytes = 64;
  static constexpr uint64_t kMostArenaBytes = kLineBytes << (32 - kKindBits);

  static constexpr MergedLink to(Kind kind, uint64_t index = 0) {
    return {static_cast<uint32_t>(index << kKindBits | kind)};
  }
  Kind kind() const { return static_cast<Kind>(bits & ((1 << kKindBits) - 1)); }
  uint32_t index() const { return bits >> kKindBits; }
  bool is_in_arena() const { return kind() <= kCutInstance; }

  uint32_t bits;
};

// A subtree, and a box around every hit that a ray can have in it.
struct Branch {
  Box box;
  MergedLink link;
};

// Up to eight children. A lane with no child has an empty box.
struct alignas(MergedLink::kLineBytes) MergedNode {
  static constexpr MergedLink::Kind kKind = MergedLink::kNode;
  static constexpr int kWidth = BvhNode::kWidth;

  Branch child(int lane) const {
    const auto corner = [&](int side) {
      return Vec3f{planes[0][side][lane], planes[1][side][lane], planes[2][side][lane]};
    };
    return {{corner(0), corner(1)}, {links[lane]}};
  }
  void set_child(int lane, const Branch& branch) {
    for (int axis = 0; axis < 3; ++axis) {
      planes[axis][0][lane] = branch.box.lower[axis];
      planes[axis][1][lane] = branch.box.upper[axis];
    }
    links[lane] = branch.link.bits;
  }
  // Only a ray with a NaN in it can enter an empty box, and the link then sends it out of the tree.
  void clear() {
    for (int lane = 0; lane < kWidth; ++lane)
      set_child(lane, {{}, MergedLink::to(MergedLink::kUnmerged)});
  }
  // Call it once all the children are set.
  void set_orders();

  std::array<std::array<std::array<float, kWidth>, 2>, 3> planes;  // [axis][lower, upper][child]
  std::array<uint32_t, kWidth> links;
  // For each octant of directions, the lanes from the farthest child to the nearest, in four bits
  // each. To look an order up is cheaper than to sort (Fuetterling and others 2017).
  std::array<uint32_t, 8> orders;
};
static_assert(sizeof(MergedNode) == 256);

// One leaf of a region or prototype. It is the start of a MergedLeafOf its kind.
struct MergedLeaf {
  template <typename Kind>
  const typename Kind::Lanes& lanes() const;

  uint32_t region;  // It means nothing in a prototype that was not cut into regions.
  uint32_t first_primitive;
  uint32_t count;
  uint32_t see_through;  // A bit for each lane whose surface is.
  uint32_t kind;         // Its number in Primitives.
};

template <typename Kind>
struct alignas(MergedLink::kLineBytes) MergedLeafOf {
  static constexpr MergedLink::Kind kKind = MergedLink::kLeaf;

  MergedLeaf start;
};
template <>
struct alignas(MergedLink::kLineBytes) MergedLeafOf<Triangles> {
  static constexpr MergedLink::Kind kKind = MergedLink::kLeaf;

  MergedLeaf start;
  Triangles::Lanes lanes;
};
static_assert(sizeof(MergedLeafOf<Triangles>) == 320);

template <typename Kind>
const typename Kind::Lanes& MergedLeaf::lanes() const {
  return reinterpret_cast<const MergedLeafOf<Kind>*>(this)->lanes;
}

// One of the instances that a region lists. A link to it says whether its prototype is cut.
struct alignas(MergedLink::kLineBytes) MergedInstance {
  static constexpr MergedLink::Kind kKind = MergedLink::kInstance;

  Instance instance;
  uint32_t region;
  // These two are for a whole prototype.
  uint32_t place;  // Among the region's instances.
  MergedLink root;
  // A cut prototype's root changes with every MergedTree, so this is its number in the map.
  uint32_t map_tree;
};
static_assert(sizeof(MergedInstance) == 128);

// SlabRay::cross for eight boxes, keeping those entered at or before `limit`.
inline CrossedChildren cross_children(const MergedNode& node, const SlabRay& ray, float limit) {
  Float8 near = broadcast(0);
  Float8 far = broadcast(limit);
#pragma GCC unroll 3
  for (int axis = 0; axis < 3; ++axis) {
    const auto distance_to = [&](size_t side) {
      return _mm256_load_ps(node.planes[axis][side].data()) - broadcast(ray.origin[axis]);
    };
    near = max8(distance_to(ray.near_side[axis]) * broadcast(ray.near_scale[axis]), near);
    far = min8(distance_to(size_t{ray.near_side[axis]} ^ 1) * broadcast(ray.far_scale[axis]), far);
  }
  return {near, load_words(node.links.data()),
          _mm256_castps_si256(_mm256_cmp_ps(near, far, _CMP_NLE_UQ))};
}

}  // namespace ferry
