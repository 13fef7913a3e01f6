#include "geometry/binary_tree.h"

#include <embree3/rtcore.h>

namespace ferry {
namespace {

struct Built {
  Built* children[2] = {};
  uint32_t items[8];
  uint32_t count = 0;
};

Built* make(RTCThreadLocalAllocator allocator) {
  return new (rtcThreadLocalAlloc(allocator, sizeof(Built), 16)) Built;
}

void copy(const Built& built, uint32_t index, std::span<const Box> boxes, BinaryTree& tree) {
  BinaryTree::Node node{{}, static_cast<uint32_t>(tree.order.size()), 0, 0};
  for (uint32_t i = 0; i < built.count; ++i) {
    tree.order.push_back(built.items[i]);
    node.box.add(boxes[built.items[i]]);
  }
  if (built.count == 0) {
    node.left = static_cast<uint32_t>(tree.nodes.size());
    tree.nodes.resize(node.left + 2);
    for (uint32_t side = 0; side < 2; ++side) {
      copy(*built.children[side], node.left + side, boxes, tree);
      node.box.add(tree.nodes[node.left + side].box);
    }
  }
  node.item_count = static_cast<uint32_t>(tree.order.size()) - node.first_item;
  tree.nodes[index] = node;
}

}  // namespace

BinaryTree BinaryTree::build(std::span<const Box> boxes, uint32_t leaf_items) {
  static const RTCDevice device = rtcNewDevice("");
  std::vector<RTCBuildPrimitive> items;
  items.reserve(boxes.size());
  for (const auto& [a, b] : boxes) {
    items.push_back({a.x, a.y, a.z, 0, b.x, b.y, b.z, static_cast<uint32_t>(items.size())});
  }
  RTCBuildArguments how = rtcDefaultBuildArguments();
  how.maxDepth = 60;
  how.sahBlockSize = how.minLeafSize = how.maxLeafSize = leaf_items;
  how.bvh = rtcNewBVH(device);
  how.primitives = items.data();
  how.primitiveCount = how.primitiveArrayCapacity = items.size();
  how.createNode = [](RTCThreadLocalAllocator allocator, unsigned, void*) -> void* {
    return make(allocator);
  };
  how.setNodeChildren = [](void* node, void** children, unsigned, void*) {
    for (int i = 0; i < 2; ++i)
      static_cast<Built*>(node)->children[i] = static_cast<Built*>(children[i]);
  };
  how.setNodeBounds = [](void*, const RTCBounds**, unsigned, void*) {};
  how.createLeaf = [](RTCThreadLocalAllocator allocator, const RTCBuildPrimitive* first,
                      size_t count, void*) -> void* {
    Built* leaf = make(allocator);
    for (; leaf->count < count; ++leaf->count) leaf->items[leaf->count] = first[leaf->count].primID;
    return leaf;
  };
  BinaryTree tree;
  tree.nodes.resize(1);
  copy(*static_cast<Built*>(rtcBuildBVH(&how)), 0, boxes, tree);
  rtcReleaseBVH(how.bvh);
  return tree;
}

}  // namespace ferry
