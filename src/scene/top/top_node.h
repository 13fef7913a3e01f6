#pragma once

#include "geometry/bvh.h"
#include "geometry/triangle.h"

namespace ferry {

// A node or a leaf of any of the trees that a ray goes through.
struct TreeLink {
  // The numbers of the trees. Those below zero are a caster's own.
  static constexpr int32_t kNowhere = 0;
  static constexpr int32_t kTop = 1;
  static constexpr int32_t kMap = 2;    // The index of a leaf is a site.
  static constexpr int32_t kBeams = 3;  // Each caster's own, with nodes like the top's.
  static constexpr int32_t kFirstMember = 4;

  BvhLink link{};
  int32_t tree = kNowhere;
};

// A subtree, and a box around every hit that a ray can have in it.
struct Branch {
  Box box;
  TreeLink to;
};

// Up to eight branches. Every ray reads many of these, so they are laid out to need no decoding.
struct alignas(64) TopNode {
  static constexpr int kWidth = BvhNode::kWidth;

  TopNode() {
    for (int lane = 0; lane < kWidth; ++lane) set_child(lane, {});
  }
  void set_child(int lane, const Branch& branch) {
    for (int axis = 0; axis < 3; ++axis) {
      planes[axis][0][lane] = branch.box.lower[axis];
      planes[axis][1][lane] = branch.box.upper[axis];
    }
    links[lane] = branch.to.link.bits;
    trees[lane] = static_cast<uint16_t>(branch.to.tree);
  }
  Branch child(int lane) const {
    const auto corner = [&](int side) {
      return Vec3f{planes[0][side][lane], planes[1][side][lane], planes[2][side][lane]};
    };
    return {{corner(0), corner(1)}, {{links[lane]}, trees[lane]}};
  }
  // Call it once all the children are set.
  void set_orders();
  // Or have the rays of this one's octant take the first lane first.
  void keep_order(const SlabRay& ray) {
    orders.fill(ray.near_side[2] == 0 ? 0x01234567 : 0x76543210);
  }

  std::array<std::array<std::array<float, kWidth>, 2>, 3> planes;  // [axis][lower, upper][child]
  std::array<uint32_t, kWidth> links;
  std::array<uint16_t, kWidth> trees;
  // For four octants of directions, the lanes from the farthest child to the nearest, in four bits
  // each. The opposite octants read them backward. To look an order up is cheaper than to sort
  // (Fuetterling and others 2017).
  std::array<uint32_t, 4> orders{};
};
static_assert(sizeof(TopNode) == 256);

// One of the hottest leaves of triangles, unpacked.
struct alignas(64) TopLeaf {
  static TopLeaf of(TreeLink source, const uint32_t* first_word);

  TreeLink source;  // In a whole prototype its tree is kNowhere, since any region may list that.
  uint32_t see_through;  // A bit for each lane.
  std::array<Point8, 3> corners;
};
static_assert(sizeof(TopLeaf) == 320);

}  // namespace ferry
