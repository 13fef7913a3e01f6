#include "geometry/moving_bvh.h"

#include <algorithm>
#include <numeric>

namespace ferry {
namespace {

// Joins a subtree for each span.
class TreeOfSpans {
 public:
  TreeOfSpans(std::span<const MovingItem> items, const BvhOptions& options)
      : items_(items), options_(options) {
    tree_.order.resize(items.size());
    std::iota(tree_.order.begin(), tree_.order.end(), 0);
    std::ranges::stable_sort(tree_.order, {}, [&](uint32_t item) { return items[item].span; });
    for (uint32_t place = 0; place < items.size(); ++place) {
      if (place == 0 || items[tree_.order[place]].span != items[tree_.order[place - 1]].span)
        starts_.push_back(place);
    }
    starts_.push_back(static_cast<uint32_t>(items.size()));
    tree_.nodes.resize(1);
    join(0, 0, starts_.size() - 1);
  }

  BinaryTree around(std::span<const Box> boxes) && {
    for (size_t index = tree_.nodes.size(); index-- > 0;) {
      BinaryTree::Node& node = tree_.nodes[index];
      node.box = {};
      if (node.is_leaf()) {
        for (uint32_t i = 0; i < node.item_count; ++i)
          node.box.add(boxes[tree_.order[node.first_item + i]]);
      } else {
        for (const uint32_t child : {node.left, node.left + 1})
          node.box.add(tree_.nodes[child].box);
      }
    }
    return std::move(tree_);
  }

 private:
  void join(size_t root, size_t first_span, size_t end_span) {
    const uint32_t first = starts_[first_span];
    const uint32_t count = starts_[end_span] - first;
    if (end_span - first_span == 1) return build(root, first, count);
    const auto left = static_cast<uint32_t>(tree_.nodes.size());
    tree_.nodes[root] = {{}, first, count, left};
    tree_.nodes.resize(left + 2);
    join(left, first_span, std::midpoint(first_span, end_span));
    join(left + 1, std::midpoint(first_span, end_span), end_span);
  }

  void build(size_t root, uint32_t first, uint32_t count) {
    const std::span<uint32_t> members = std::span(tree_.order).subspan(first, count);
    std::vector<Box> halfway;
    halfway.reserve(count);
    for (const uint32_t item : members) halfway.push_back(items_[item].box.at(0.5f));
    BinaryTree own = BinaryTree::build(halfway, options_.leaf_items, options_.heuristic);
    for (uint32_t& member : own.order) member = members[member];
    std::ranges::copy(own.order, members.begin());
    for (BinaryTree::Node& node : own.nodes) {
      node.first_item += first;
      if (!node.is_leaf()) node.left += static_cast<uint32_t>(tree_.nodes.size()) - 1;
    }
    tree_.nodes[root] = own.nodes[0];
    tree_.nodes.insert(tree_.nodes.end(), own.nodes.begin() + 1, own.nodes.end());
  }

  std::span<const MovingItem> items_;
  const BvhOptions& options_;
  BinaryTree tree_;
  std::vector<uint32_t> starts_;  // Of each span's items in the order, and then their end.
};

// Some items, and when they are there.
struct Cluster {
  // The slack covers the different roundings of a blend of boxes and a blend of points.
  static Cluster of(const MovingItem& item) {
    const Box swept = item.box.swept();
    const Vec3f slack = max(abs(swept.lower), abs(swept.upper)) * 0x1p-21f +
                        Vec3f{1, 1, 1} * (max_component(swept.extent()) * 0x1p-19f);
    const auto grown = [&](const Box& key) { return Box{key.lower - slack, key.upper + slack}; };
    const int count = max<int>(item.span.count, 1);
    const int start = item.span.number * NodeMotion::kTicks;
    return {item.span,
            {grown(item.box.from), grown(item.box.to)},
            max(start - 1, 0) / count,
            min((start + NodeMotion::kTicks) / count, NodeMotion::kTicks - 1)};
  }

  MovingBox over(TimeSpan other) const {
    return other == span ? box : MovingBox{box.swept(), box.swept()};
  }
  void add(const Cluster& other) {
    const TimeSpan common = box.from.empty() || span == other.span ? other.span : TimeSpan{};
    box = over(common);
    box.from.add(other.over(common).from);
    box.to.add(other.over(common).to);
    span = common;
    first_tick = min(first_tick, other.first_tick);
    last_tick = max(last_tick, other.last_tick);
  }

  TimeSpan span;
  MovingBox box;
  int first_tick = NodeMotion::kTicks - 1;
  int last_tick = 0;
};

NodeMotion motion_of(std::span<const Cluster, BvhNode::kWidth> children, TimeSpan span) {
  NodeMotion motion{.span = span};
  std::array<ChildBoxes, 2> boxes;
  for (int lane = 0; lane < BvhNode::kWidth; ++lane) {
    boxes[0][lane] = children[lane].over(span).from;
    boxes[1][lane] = children[lane].over(span).to;
    motion.first_tick[lane] = static_cast<uint8_t>(children[lane].first_tick);
    motion.last_tick[lane] = static_cast<uint8_t>(children[lane].last_tick);
  }
  for (size_t key = 0; key < 2; ++key) {
    const BvhNode packed = node_around(boxes[key]);
    motion.keys[key] = {packed.corner, packed.step, packed.planes};
  }
  return motion;
}

}  // namespace

bool hardly_moves(const BvhNode& node, const NodeMotion& motion) {
  float swept = 0;
  float moving = 0;
  for (const int lane : node.lanes()) {
    Box box;
    for (int axis = 0; axis < 3; ++axis) {
      box.lower[axis] = motion.keys[0].planes_of(axis, 0)[lane];
      box.upper[axis] = motion.keys[0].planes_of(axis, 1)[lane];
    }
    const int ticks = motion.last_tick[lane] - motion.first_tick[lane] + 1;
    swept += node.box(lane).half_area();
    moving += box.half_area() * static_cast<float>(ticks) / NodeMotion::kTicks;
  }
  return swept < 1.5f * moving;
}

MovingBvh build_moving_bvh(std::span<const Box> swept, std::span<const MovingItem> items,
                           const BvhOptions& options) {
  if (items.empty()) return {};
  MovingBvh moving{
      finish_bvh(TreeOfSpans(items, options).around(swept), swept, options.cover_boxes)};
  const Bvh& bvh = moving.swept;
  moving.motions.resize(bvh.nodes.size());
  std::vector<Cluster> of_nodes(bvh.nodes.size());
  // Children come after their parent, so going backwards finds each child ready.
  for (size_t index = bvh.nodes.size(); index-- > 0;) {
    const BvhNode& node = bvh.nodes[index];
    std::array<Cluster, BvhNode::kWidth> children;
    for (const int lane : node.lanes()) {
      if (node.count[lane] == 0) children[lane] = of_nodes[node.first_node + node.offset[lane]];
      for (uint32_t i = 0; i < node.count[lane]; ++i)
        children[lane].add(Cluster::of(items[bvh.order[node.first_item + node.offset[lane] + i]]));
      of_nodes[index].add(children[lane]);
    }
    moving.motions[index] = motion_of(children, of_nodes[index].span);
  }
  return moving;
}

}  // namespace ferry
