#include "scene/scene_map.h"

#include <algorithm>
#include <map>

#include "base/sorted.h"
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

SceneMap::SceneMap(const Sections& sections, uint32_t region_count, const SectionReader& reader,
                   bool is_wide)
    : trees_(sections.trees),
      nodes_(sections.nodes),
      items_(sections.items),
      region_trees_(region_count, kWorld),
      is_wide_(is_wide) {
  const auto require = [&](bool condition) { reader.require(condition, "its map leads nowhere"); };
  require(!trees_.empty() && nodes_.size() <= kMaxBvhItems && region_count <= kMaxSites);
  links_.reserve(nodes_.size());
  for (uint32_t number = 0; number < trees_.size(); ++number) {
    const Tree& tree = trees_[number];
    require(number == kWorld || trees_[number - 1].prototype < tree.prototype);
    require(tree.first_node == links_.size() &&
            size_t{tree.first_node} + tree.node_count <= nodes_.size() &&
            size_t{tree.first_item} + tree.item_count <= items_.size());
    const std::span<const BvhNode> nodes = nodes_.subspan(tree.first_node, tree.node_count);
    require(is_sound_bvh(nodes, tree.item_count));
    for (const uint32_t region : items_.subspan(tree.first_item, tree.item_count)) {
      require(region < region_count);
      region_trees_[region] = number;
    }
    for (const BvhNode& node : nodes) links_.push_back(links_of(tree, node));
  }
  for (uint32_t number = 0; number < trees_.size(); ++number) {
    const Tree& tree = trees_[number];
    for (const uint32_t region : items_.subspan(tree.first_item, tree.item_count))
      reader.require(region_trees_[region] == number, "its map has a region in two trees");
  }
}

uint32_t SceneMap::tree_of_prototype(AssetKey prototype) const {
  const Tree* tree = find_sorted(trees_.subspan(1), prototype, &Tree::prototype);
  if (tree == nullptr)
    throw BadInput("the scene is damaged: it lacks the prototype {:016x}", prototype);
  return static_cast<uint32_t>(tree - trees_.data());
}

SceneMap::Links SceneMap::links_of(const Tree& tree, const BvhNode& node) const {
  Links links;
  for (const int lane : node.lanes()) {
    const BvhLink own = node.link(lane);
    const BvhLink link = own.is_leaf() ? BvhLink::to(items_[tree.first_item + own.index()], 1)
                                       : BvhLink::to(tree.first_node + own.index(), 0);
    links.of_lane[lane] = link.bits;
  }
  return links;
}

Site SceneMap::first_site(const Ray& ray) const {
  std::pair<float, Site> first = {kInfinity, kNoSite};
  for_each_box(kWorld, SlabRay(ray), kInfinity, [&](Site site, float entry) {
    first = std::min(first, {entry, site});
    return CrossedChildren::rounded_up(first.first);
  });
  return first.second;
}

std::vector<Vec3f> SceneMap::region_centres() const {
  std::vector<Box> boxes(region_count());
  for (uint32_t node = 0; node < links_.size(); ++node) {
    for (const int lane : nodes_[node].lanes()) {
      if (link(node, lane).is_leaf()) boxes[link(node, lane).index()].add(nodes_[node].box(lane));
    }
  }
  std::vector<Vec3f> centres;
  for (const Box& box : boxes) centres.push_back(box.empty() ? Vec3f{} : box.center());
  return centres;
}

size_t SceneMap::bytes() const {
  return trees_.size_bytes() + nodes_.size_bytes() + items_.size_bytes() +
         allocated_bytes(region_trees_, links_);
}

}  // namespace ferry
