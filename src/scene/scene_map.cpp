#include "scene/scene_map.h"

#include <algorithm>
#include <map>

#include "geometry/bvh_builder.h"

namespace ferry {

Box SceneMap::encode(const ScenePart& whole, SectionWriter& writer) {
  struct Leaves {
    std::vector<Box> boxes;
    std::vector<uint32_t> regions;
  };
  std::map<AssetKey, Leaves> spaces = {{0, {}}};
  for (uint32_t index = 0; index < whole.regions.size(); ++index) {
    const RegionSummary& region = whole.regions[index];
    Leaves& leaves = spaces[region.prototype];
    leaves.boxes.insert(leaves.boxes.end(), region.boxes.begin(), region.boxes.end());
    leaves.regions.resize(leaves.boxes.size(), index);
  }

  std::vector<Tree> trees;
  std::vector<BvhNode> nodes;
  std::vector<uint32_t> items;
  for (const auto& [prototype, leaves] : spaces) {
    const Bvh bvh = build_bvh(leaves.boxes, {.leaf_items = 1, .heuristic = Heuristic::kUneven});
    const auto size = [](const auto& array) { return static_cast<uint32_t>(array.size()); };
    trees.push_back({prototype, size(nodes), size(bvh.nodes), size(items), size(bvh.order)});
    nodes.insert(nodes.end(), bvh.nodes.begin(), bvh.nodes.end());
    for (const uint32_t leaf : bvh.order) items.push_back(leaves.regions[leaf]);
  }
  writer.add(trees);
  writer.add(nodes);
  writer.add(items);

  Box bounds;
  for (const Box& box : spaces.at(0).boxes) bounds.add(box);
  return bounds;
}

SceneMap::SceneMap(const Sections& sections, uint32_t region_count, const SectionReader& reader)
    : trees_(sections.trees),
      nodes_(sections.nodes),
      items_(sections.items),
      region_trees_(region_count, kWorld) {
  const auto require = [&](bool condition) { reader.require(condition, "its map leads nowhere"); };
  require(!trees_.empty() && nodes_.size() <= kMaxBvhItems && region_count <= kMaxSites);
  targets_.reserve(nodes_.size());
  for (uint32_t number = 0; number < trees_.size(); ++number) {
    const Tree& tree = trees_[number];
    require(number == kWorld || trees_[number - 1].prototype < tree.prototype);
    require(tree.first_node == targets_.size() &&
            size_t{tree.first_node} + tree.node_count <= nodes_.size() &&
            size_t{tree.first_item} + tree.item_count <= items_.size());
    const std::span<const BvhNode> nodes = nodes_.subspan(tree.first_node, tree.node_count);
    require(is_sound_bvh(nodes, tree.item_count));
    for (const uint32_t region : items_.subspan(tree.first_item, tree.item_count)) {
      require(region < region_count);
      region_trees_[region] = number;
    }
    for (const BvhNode& node : nodes) targets_.push_back(targets_of(tree, node));
  }
  for (uint32_t number = 0; number < trees_.size(); ++number) {
    const Tree& tree = trees_[number];
    for (const uint32_t region : items_.subspan(tree.first_item, tree.item_count))
      reader.require(region_trees_[region] == number, "its map has a region in two trees");
  }
  add_hulls();
}

uint32_t SceneMap::tree_of_prototype(AssetKey prototype) const {
  const auto tree = std::ranges::lower_bound(trees_.subspan(1), prototype, {}, &Tree::prototype);
  if (tree == trees_.end() || tree->prototype != prototype)
    throw BadInput("the scene is damaged: it lacks the prototype {:016x}", prototype);
  return static_cast<uint32_t>(tree - trees_.begin());
}

SceneMap::Targets SceneMap::targets_of(const Tree& tree, const BvhNode& node) const {
  Targets targets;
  for (const int lane : node.lanes()) {
    const uint32_t offset = node.offset[lane];
    if (node.count[lane] == 0) {
      targets.of_lane[lane] = kToNode + tree.first_node + node.first_node + offset;
    } else {
      targets.of_lane[lane] = kToSite + items_[tree.first_item + node.first_item + offset];
    }
  }
  return targets;
}

std::vector<Box> SceneMap::region_boxes() const {
  std::vector<Box> boxes(region_count());
  for (size_t place = 0; place < targets_.size(); ++place) {
    for (const int lane : nodes_[place].lanes()) {
      if (const uint32_t target = targets_[place].of_lane[lane]; target >= kToSite)
        boxes[target - kToSite].add(nodes_[place].box(lane));
    }
  }
  return boxes;
}

// Children come after their parents, so going backward meets them first.
void SceneMap::add_hulls() {
  const std::vector<Box> boxes = region_boxes();
  hulls_.resize(targets_.size());
  for (size_t place = hulls_.size(); place-- > 0;) {
    for (const int lane : nodes_[place].lanes()) {
      const uint32_t target = targets_[place].of_lane[lane];
      hulls_[place].add(nodes_[place].box(lane));
      hulls_[place].add(target >= kToSite ? boxes[target - kToSite] : hulls_[target]);
    }
  }
}

std::vector<Vec3f> SceneMap::region_centres() const {
  std::vector<Vec3f> centres;
  for (const Box& box : region_boxes()) centres.push_back(box.empty() ? Vec3f{} : box.center());
  return centres;
}

size_t SceneMap::bytes() const {
  return trees_.size_bytes() + nodes_.size_bytes() + items_.size_bytes() +
         allocated_bytes(region_trees_, targets_, hulls_);
}

}  // namespace ferry
