#include "geometry/bvh.h"

#include <vector>

namespace ferry {

bool is_sound_bvh(std::span<const BvhNode> nodes, size_t item_count, uint32_t leaf_items) {
  if (nodes.size() > kMaxBvhItems || item_count > kMaxBvhItems) return false;
  std::vector<uint8_t> depths(nodes.size());
  for (size_t index = 0; index < nodes.size(); ++index) {
    const BvhNode& node = nodes[index];
    if (depths[index] >= kMaxBvhDepth) return false;
    for (int lane = 0; lane < BvhNode::kWidth; ++lane) {
      const size_t offset = node.offset[lane];
      const size_t count = node.count[lane];
      if (offset == BvhNode::kNoChild) continue;
      if (count != 0) {
        if (count > leaf_items || node.first_item + offset + count > item_count) return false;
        continue;
      }
      const size_t child = node.first_node + offset;
      if (child <= index || child >= nodes.size() || depths[child] != 0) return false;
      depths[child] = depths[index] + 1;
    }
  }
  return true;
}

}  // namespace ferry
