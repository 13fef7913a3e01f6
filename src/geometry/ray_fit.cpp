#include "geometry/ray_fit.h"

#include <algorithm>
#include <queue>

#include "geometry/slab.h"

namespace ferry {
namespace {

// Fewer rays say too little about a node, so it keeps its children.
constexpr float kLeastRays = 16;
// So many more rays are taken to be spread evenly, and stand for those of other views.
constexpr float kEvenRays = 16;
constexpr int kPasses = 2;
// These two bound the work among boxes that overlap, where every ray crosses every node.
constexpr size_t kMostNodes = 1024;
constexpr int kMostTries = 64;

class RayCounter {
 public:
  explicit RayCounter(std::span<const RaySegment> rays) : groups_(rays.size() / 8) {
    for (size_t i = 0; i < groups_.size() * 8; ++i) {
      const SlabRay ray({rays[i].origin, rays[i].direction});
      Group& group = groups_[i / 8];
      for (int axis = 0; axis < 3; ++axis) {
        group.origin[axis][i % 8] = ray.origin[axis];
        group.scale[axis][i % 8] = ray.near_scale[axis];
      }
      group.length[i % 8] = rays[i].length;
    }
  }

  int crossing(const Box& box) const {
    int count = 0;
    for (const Group& group : groups_) {
      Float8 near = broadcast(0);
      Float8 far = group.length;
#pragma GCC unroll 3
      for (int axis = 0; axis < 3; ++axis) {
        const Float8 lower = (box.lower[axis] - group.origin[axis]) * group.scale[axis];
        const Float8 upper = (box.upper[axis] - group.origin[axis]) * group.scale[axis];
        near = max8(near, min8(lower, upper));
        far = min8(far, max8(lower, upper));
      }
      count += std::popcount(less_equal(near, far));
    }
    return count;
  }

 private:
  struct Group {
    Float8 origin[3], scale[3], length;
  };

  std::vector<Group> groups_;
};

// The nodes that most rays cross, linked so that they can move. Its leaves are whole subtrees.
class Crown {
 public:
  Crown(const BinaryTree& tree, std::span<const RaySegment> rays)
      : rays_(rays), rays_per_area_(kEvenRays / max(tree.nodes[0].box.half_area(), 0x1p-100f)) {
    std::priority_queue<std::pair<float, int>> pending;
    const auto add = [&](const BinaryTree::Node& source, int parent) {
      const auto number = static_cast<int>(nodes_.size());
      nodes_.push_back({source, rays_through(source.box), parent});
      if (!source.is_leaf() && nodes_.back().rays >= kLeastRays)
        pending.emplace(nodes_.back().rays, number);
      return number;
    };
    for (add(tree.nodes[0], kNone); !pending.empty() && nodes_.size() < kMostNodes;) {
      const int node = pending.top().second;
      pending.pop();
      const uint32_t left = nodes_[node].left;
      const std::array children = {add(tree.nodes[left], node), add(tree.nodes[left + 1], node)};
      nodes_[node].children = children;
    }
  }

  void reinsert_each() {
    for (int node = 0; node < std::ssize(nodes_); ++node) {
      if (node != root_) reinsert(node);
    }
  }

  std::vector<float> write_to(BinaryTree& tree) const {
    std::vector<float> rays(tree.nodes.size());
    std::vector<uint32_t> subtrees;
    const auto write = [&](const Node& node, uint32_t place) {
      tree.nodes[place] = {node.box, node.first_item, node.item_count, node.left};
      rays[place] = node.rays + kUnseenRays;
      if (!node.is_open()) subtrees.push_back(place);
    };
    write(nodes_[root_], 0);
    for (const Node& node : nodes_) {
      if (!node.is_open()) continue;
      write(nodes_[node.children[0]], node.left);
      write(nodes_[node.children[1]], node.left + 1);
    }
    while (!subtrees.empty()) {
      const uint32_t place = subtrees.back();
      subtrees.pop_back();
      const BinaryTree::Node& node = tree.nodes[place];
      if (node.is_leaf()) continue;
      for (const uint32_t child : {node.left, node.left + 1}) {
        const float share =
            tree.nodes[child].box.half_area() / max(node.box.half_area(), 0x1p-100f);
        rays[child] = rays[place] * share;
        subtrees.push_back(child);
      }
    }
    return rays;
  }

 private:
  static constexpr int kNone = -1;
  // A subtree that none of the rays crosses is still worth collapsing well.
  static constexpr float kUnseenRays = 0.5f;

  struct Node : BinaryTree::Node {
    bool is_open() const { return children[0] != kNone; }

    float rays;
    int parent;
    std::array<int, 2> children = {kNone, kNone};
  };

  float rays_through(const Box& box) const {
    return static_cast<float>(rays_.crossing(box)) + box.half_area() * rays_per_area_;
  }

  // Its parent goes with it, and joins it to its new sibling.
  void reinsert(int node) {
    const int parent = nodes_[node].parent;
    const auto [first, second] = nodes_[parent].children;
    const int sibling = first == node ? second : first;
    replace(parent, sibling);
    const float saved = nodes_[parent].rays + refit_from(nodes_[sibling].parent);
    const int chosen = best_sibling(nodes_[node], sibling, saved);
    replace(chosen, parent);
    nodes_[parent].children = {chosen, node};
    nodes_[chosen].parent = parent;
    refit_from(parent);
  }

  // Branch and bound, from a sibling that is known to add `least` crossings.
  int best_sibling(const Node& node, int best, float least) const {
    using Try = std::pair<float, int>;  // What it adds to the ancestors, and the sibling.
    std::priority_queue<Try, std::vector<Try>, std::greater<>> tries;
    tries.emplace(0, root_);
    for (int count = 0; count < kMostTries && !tries.empty(); ++count) {
      const auto [above, number] = tries.top();
      tries.pop();
      if (above + node.rays >= least) break;
      const Node& other = nodes_[number];
      Box both = other.box;
      both.add(node.box);
      const float added = above + (both == other.box ? other.rays : rays_through(both));
      if (added < least) {
        least = added;
        best = number;
      }
      if (!other.is_open()) continue;
      for (const int child : other.children) tries.emplace(added - other.rays, child);
    }
    return best;
  }

  void replace(int old, int by) {
    const int parent = nodes_[by].parent = nodes_[old].parent;
    if (parent == kNone) {
      root_ = by;
    } else {
      std::ranges::replace(nodes_[parent].children, old, by);
    }
  }

  // Returns the crossings that this saves.
  float refit_from(int number) {
    float saved = 0;
    for (; number != kNone; number = nodes_[number].parent) {
      Node& node = nodes_[number];
      Box box = nodes_[node.children[0]].box;
      box.add(nodes_[node.children[1]].box);
      if (box == node.box) continue;
      const float rays = rays_through(box);
      saved += node.rays - rays;
      node.box = box;
      node.rays = rays;
    }
    return saved;
  }

  RayCounter rays_;
  float rays_per_area_;
  std::vector<Node> nodes_;
  int root_ = 0;
};

}  // namespace

std::vector<float> fit_to_rays(BinaryTree& tree, std::span<const RaySegment> rays) {
  Crown crown(tree, rays);
  for (int pass = 0; pass < kPasses; ++pass) crown.reinsert_each();
  return crown.write_to(tree);
}

}  // namespace ferry
