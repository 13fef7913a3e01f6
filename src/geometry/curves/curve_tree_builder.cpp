#include <algorithm>

#include "base/math/basis.h"
#include "geometry/binary_tree.h"
#include "geometry/curves/curve_tree.h"

namespace ferry {
namespace {

// Each level is meant to hold this many times as much as the one below. It is less than a node's
// width, since splits by area seldom leave every part full.
constexpr uint32_t kFanOut = 7;
// Below this depth every split is by count.
constexpr int kHeuristicDepth = kMaxBvhDepth / 2;

using MovingBox = std::array<Box, 2>;  // At the start and at the end.

class Builder {
 public:
  Builder(std::span<const CurvePoint> points, std::span<SegmentRef> segments,
          std::vector<CurveNode>& nodes)
      : points_(points), segments_(segments), nodes_(nodes) {}

  CurveTree build(uint32_t first, uint32_t count) {
    Box bounds;
    for (const SegmentRef segment : segments_.subspan(first, count)) {
      for (const Box& box : box_in({{1, 0, 0}, {0, 1, 0}, {0, 0, 1}}, segment)) bounds.add(box);
    }
    center_ = bounds.center();
    bounds = padded(bounds);
    const CurveTree tree{center_, length(max(bounds.upper - center_, center_ - bounds.lower)),
                         static_cast<uint32_t>(nodes_.size())};
    add_node(first, count, 0);
    while (!pending_.empty()) {
      const Pending next = pending_.back();
      pending_.pop_back();
      divide(next);
    }
    return tree;
  }

 private:
  struct Pending {
    uint32_t node;
    uint32_t first;
    uint32_t count;
    int depth;
  };

  BvhLink add_node(uint32_t first, uint32_t count, int depth) {
    pending_.push_back({static_cast<uint32_t>(nodes_.size()), first, count, depth});
    nodes_.emplace_back();
    return {pending_.back().node << 4};
  }

  MovingBox box_in(const Basis& basis, SegmentRef segment) const {
    const auto at = [&](uint32_t first) {
      Box box;
      for (const auto& [position, radius] : points_.subspan(first, 2)) {
        const Vec3f middle = basis.to_local(position - center_);
        const Vec3f reach{radius, radius, radius};
        box.add(Box{middle - reach, middle + reach});
      }
      return box;
    };
    return {at(segment.point()), at(segment.point() + segment.stride())};
  }

  // Its normal is the way that the segments mostly run, forward or back.
  Basis basis_along(std::span<const SegmentRef> segments) const {
    Vec3d sum;
    for (const SegmentRef segment : segments) {
      const auto step = [&](uint32_t at) {
        return points_[at + 1].position - points_[at].position;
      };
      const Vec3d axis =
          to_double(step(segment.point()) + step(segment.point() + segment.stride()));
      sum += axis * copysign(1.0, dot(axis, sum));
    }
    return Basis::around(to_float(normalize_or(sum, {0, 0, 1})));
  }

  // Up to eight nodes of a binary tree that together hold all of it.
  static std::vector<BinaryTree::Node> top_of(const BinaryTree& tree) {
    std::vector<BinaryTree::Node> parts = {tree.nodes[0]};
    while (parts.size() < CurveNode::kWidth) {
      BinaryTree::Node& fullest =
          *std::ranges::max_element(parts, {}, &BinaryTree::Node::item_count);
      if (fullest.is_leaf()) break;
      const uint32_t left = fullest.left;
      fullest = tree.nodes[left];
      parts.push_back(tree.nodes[left + 1]);
    }
    return parts;
  }

  void divide(const Pending& whole) {
    const std::span<SegmentRef> own = segments_.subspan(whole.first, whole.count);
    const Basis basis = basis_along(own);
    std::vector<MovingBox> boxes;
    std::vector<Box> midway;
    boxes.reserve(own.size());
    midway.reserve(own.size());
    for (const SegmentRef segment : own) {
      const auto& [early, late] = boxes.emplace_back(box_in(basis, segment));
      midway.push_back({mix(early.lower, late.lower, 0.5f), mix(early.upper, late.upper, 0.5f)});
    }
    if (whole.depth >= kHeuristicDepth) std::ranges::fill(midway, Box{{}, {}});
    uint32_t capacity = kMaxLeafItems;
    while (capacity * CurveNode::kWidth < whole.count) capacity *= kFanOut;
    const BinaryTree tree = BinaryTree::build(midway, capacity);
    const std::vector<SegmentRef> before(own.begin(), own.end());
    std::ranges::transform(tree.order, own.begin(), [&](uint32_t item) { return before[item]; });

    CurveNode node{};
    std::vector<MovingBox> children;
    for (const BinaryTree::Node& part : top_of(tree)) {
      const uint32_t first = whole.first + part.first_item;
      node.links[children.size()] = part.item_count <= kMaxLeafItems
                                        ? BvhLink{first << 4 | part.item_count}
                                        : add_node(first, part.item_count, whole.depth + 1);
      MovingBox& child = children.emplace_back();
      for (const uint32_t item : std::span(tree.order).subspan(part.first_item, part.item_count)) {
        for (const int key : {0, 1}) child[key].add(boxes[item][key]);
      }
    }
    set_boxes(node, basis, children);
    nodes_[whole.node] = node;
  }

  static void set_boxes(CurveNode& node, const Basis& basis, std::span<const MovingBox> children) {
    MovingBox all;
    for (const MovingBox& child : children) {
      for (const int key : {0, 1}) all[key].add(child[key]);
    }
    const Vec3f extent = max(padded(all[0]).extent(), padded(all[1]).extent());
    const Vec3f steps{255 / extent.x, 255 / extent.y, 255 / extent.z};
    const Vec3f scale = steps * float{CurveNode::kStep};
    node.axes = {basis.to_local({1, 0, 0}) * scale, basis.to_local({0, 1, 0}) * scale,
                 basis.to_local({0, 0, 1}) * scale};
    node.corner = all[0].lower * scale;
    node.velocity = (all[1].lower - all[0].lower) * scale;
    const auto byte = [](float plane) { return static_cast<uint8_t>(clamp(plane, 0.0f, 255.0f)); };
    for (size_t lane = 0; lane < children.size(); ++lane) {
      for (const int key : {0, 1}) {
        const Vec3f lower = (children[lane][key].lower - all[key].lower) * steps;
        const Vec3f upper = (children[lane][key].upper - all[key].lower) * steps;
        for (int axis = 0; axis < 3; ++axis) {
          node.planes[axis][0][lane][key] = byte(std::floor(lower[axis]));
          node.planes[axis][1][lane][key] = byte(std::ceil(upper[axis]));
        }
      }
    }
  }

  const std::span<const CurvePoint> points_;
  const std::span<SegmentRef> segments_;
  std::vector<CurveNode>& nodes_;
  Vec3f center_;
  std::vector<Pending> pending_;
};

}  // namespace

CurveTree build_curve_tree(std::span<const CurvePoint> points, std::span<SegmentRef> segments,
                           uint32_t first, uint32_t count, std::vector<CurveNode>& nodes) {
  return Builder(points, segments, nodes).build(first, count);
}

}  // namespace ferry
