#include "geometry/curves/curve_tree.h"

namespace ferry {

bool is_sound_curve_tree(std::span<const CurveNode> nodes, size_t segment_count) {
  if (nodes.size() > kMaxBvhItems) return false;
  std::vector<uint8_t> depths(nodes.size());
  for (size_t index = 0; index < nodes.size(); ++index) {
    if (depths[index] >= kMaxBvhDepth) return false;
    for (const BvhLink link : nodes[index].links) {
      const size_t child = link.index();
      if (link.is_leaf()) {
        if (link.count() > kMaxLeafItems || child + link.count() > segment_count) return false;
      } else if (link.bits != 0) {
        if (child <= index || child >= nodes.size() || depths[child] != 0) return false;
        depths[child] = depths[index] + 1;
      }
    }
  }
  return true;
}

}  // namespace ferry
