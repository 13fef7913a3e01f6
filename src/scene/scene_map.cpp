#include "scene/scene_map.h"

#include <algorithm>
#include <map>

#include "geometry/bvh_builder.h"

namespace ferry {

struct SceneMap::Encoder {
  struct Entries {
    std::vector<Box> boxes;
    std::vector<uint32_t> items;
    std::vector<uint32_t> regions;

    void add(std::span<const Box> more, size_t item) {
      boxes.insert(boxes.end(), more.begin(), more.end());
      items.resize(boxes.size(), static_cast<uint32_t>(item));
    }
  };

  void add_tree(const Entries& entries) {
    const Bvh bvh = build_bvh(entries.boxes, {.leaf_items = 1, .heuristic = Heuristic::kUneven});
    const auto size = [](const auto& array) { return static_cast<uint32_t>(array.size()); };
    trees.push_back({size(nodes), size(bvh.nodes), size(items), size(bvh.order), size(regions),
                     size(entries.regions)});
    nodes.insert(nodes.end(), bvh.nodes.begin(), bvh.nodes.end());
    for (const uint32_t entry : bvh.order) items.push_back(entries.items[entry]);
    regions.insert(regions.end(), entries.regions.begin(), entries.regions.end());
  }

  std::vector<Tree> trees;
  std::vector<BvhNode> nodes;
  std::vector<uint32_t> items;
  std::vector<uint32_t> regions;
  std::vector<PlacedTree> instances;
};

Box SceneMap::encode(const ScenePart& whole, SectionWriter& writer) {
  Encoder::Entries world;
  std::map<AssetKey, Encoder::Entries> prototypes;
  for (uint32_t index = 0; index < whole.regions.size(); ++index) {
    const RegionSummary& region = whole.regions[index];
    if (region.prototype == 0) {
      world.add(region.boxes, index);
    } else {
      Encoder::Entries& prototype = prototypes[region.prototype];
      prototype.add(region.boxes, prototype.regions.size());
      prototype.regions.push_back(index);
    }
  }
  for (size_t i = 0; i < whole.cut_instances.size(); ++i) {
    world.add({&whole.cut_instances[i].bounds, 1}, whole.regions.size() + i);
  }

  Encoder encoder;
  encoder.add_tree(world);
  std::map<AssetKey, uint32_t> tree_of;
  for (const auto& [key, entries] : prototypes) {
    tree_of[key] = static_cast<uint32_t>(encoder.trees.size());
    encoder.add_tree(entries);
  }
  uint64_t sites = whole.regions.size();
  for (const Instance& instance : whole.cut_instances) {
    if (!tree_of.contains(instance.prototype))
      throw BadInput("the scene's parts lack the prototype {:016x}", instance.prototype);
    const uint32_t tree = tree_of.at(instance.prototype);
    encoder.instances.push_back({instance, tree, static_cast<Site>(sites)});
    sites += encoder.trees[tree].region_count;
  }
  if (sites > kMaxSites) {
    throw BadInput(
        "the scene's large instances span {} regions in all, and the limit is {}; "
        "use a larger --region-size",
        sites, kMaxSites);
  }

  writer.add(encoder.trees);
  writer.add(encoder.nodes);
  writer.add(encoder.items);
  writer.add(encoder.regions);
  writer.add(encoder.instances);
  Box bounds;
  for (const Box& box : world.boxes) bounds.add(box);
  return bounds;
}

SceneMap::SceneMap(SectionReader& reader, uint32_t region_count)
    : region_count_(region_count),
      trees_(reader.next<Tree>()),
      nodes_(reader.next<BvhNode>()),
      items_(reader.next<uint32_t>()),
      regions_(reader.next<uint32_t>()),
      instances_(reader.next<PlacedTree>()) {
  const auto require = [&](bool condition) { reader.require(condition, "its map leads nowhere"); };
  require(!trees_.empty() && nodes_.size() <= kMaxBvhItems);
  size_t node_count = 0;
  for (const Tree& tree : trees_) {
    require(tree.first_node == node_count);
    node_count += tree.node_count;
    require(node_count <= nodes_.size() &&
            size_t{tree.first_item} + tree.item_count <= items_.size() &&
            size_t{tree.first_region} + tree.region_count <= regions_.size());
    require(is_sound_bvh(nodes_.subspan(tree.first_node, tree.node_count), tree.item_count));
    const size_t limit =
        &tree == trees_.data() ? region_count_ + instances_.size() : tree.region_count;
    for (const uint32_t item : items_.subspan(tree.first_item, tree.item_count))
      require(item < limit);
  }
  for (const uint32_t region : regions_) require(region < region_count_);

  uint64_t sites = region_count_;
  for (const PlacedTree& placed : instances_) {
    require(placed.tree > 0 && placed.tree < trees_.size() && placed.first_site == sites &&
            trees_[placed.tree].node_count > 0);
    sites += trees_[placed.tree].region_count;
  }
  require(sites <= kMaxSites && instances_.size() <= kMaxBvhItems);
  site_count_ = static_cast<uint32_t>(sites);
  if (!instances_.empty()) make_guide();

  targets_.reserve(node_count);
  hulls_.resize(node_count);
  for (const Tree& tree : trees_) {
    for (const BvhNode& node : nodes_.subspan(tree.first_node, tree.node_count))
      targets_.push_back(targets_of(tree, node));
    add_hulls(tree);
  }
}

void SceneMap::make_guide() {
  guide_shift_ =
      static_cast<int>(std::bit_width((site_count_ - region_count_) / instances_.size() / 8));
  uint32_t place = 0;
  for (uint64_t site = region_count_; site < site_count_; site += uint64_t{1} << guide_shift_) {
    while (place + 1 < instances_.size() && instances_[place + 1].first_site <= site) ++place;
    guide_.push_back(place);
  }
  guide_.push_back(static_cast<uint32_t>(instances_.size() - 1));
}

SceneMap::Targets SceneMap::targets_of(const Tree& tree, const BvhNode& node) const {
  Targets targets;
  for (const int lane : node.lanes()) {
    const uint32_t offset = node.offset[lane];
    if (node.count[lane] == 0) {
      targets.of_lane[lane] = kToNode + tree.first_node + node.first_node + offset;
    } else {
      const uint32_t item = items_[tree.first_item + node.first_item + offset];
      const bool is_instance = &tree == trees_.data() && item >= region_count_;
      targets.of_lane[lane] = is_instance ? kToInstance + (item - region_count_) : kToSite + item;
    }
  }
  return targets;
}

std::vector<Box> SceneMap::site_boxes(const Tree& tree) const {
  const uint32_t end = tree.first_node + tree.node_count;
  std::vector<Box> sites(&tree == trees_.data() ? region_count_ : tree.region_count);
  for (uint32_t place = tree.first_node; place < end; ++place) {
    for (const int lane : nodes_[place].lanes()) {
      if (const uint32_t target = targets_[place].of_lane[lane]; target >= kToSite)
        sites[target - kToSite].add(nodes_[place].box(lane));
    }
  }
  return sites;
}

void SceneMap::add_hulls(const Tree& tree) {
  const uint32_t end = tree.first_node + tree.node_count;
  const std::vector<Box> sites = site_boxes(tree);
  for (uint32_t place = end; place-- > tree.first_node;) {
    for (const int lane : nodes_[place].lanes()) {
      const uint32_t target = targets_[place].of_lane[lane];
      hulls_[place].add(target >= kToSite ? sites[target - kToSite] : nodes_[place].box(lane));
      if (target < kToInstance) hulls_[place].add(hulls_[target]);
    }
  }
}

SceneMap::Location SceneMap::locate_in_instance(Site site) const {
  FERRY_ASSERT(site < site_count_);
  const uint32_t* const bounds = &guide_[(site - region_count_) >> guide_shift_];
  const auto first = instances_.begin() + 1;
  const PlacedTree& placed = *--std::ranges::upper_bound(first + bounds[0], first + bounds[1], site,
                                                         {}, &PlacedTree::first_site);
  return {regions_[trees_[placed.tree].first_region + (site - placed.first_site)],
          &placed.instance};
}

std::vector<Vec3f> SceneMap::region_centres() const {
  std::vector<Vec3f> centres;
  for (const Box& box : site_boxes(trees_[0]))
    centres.push_back(box.empty() ? Vec3f{} : box.center());
  std::vector<bool> is_placed(trees_.size());
  for (const PlacedTree& placed : instances_) {
    if (is_placed[placed.tree]) continue;
    is_placed[placed.tree] = true;
    const Tree& tree = trees_[placed.tree];
    const Transform to_world = placed.instance.to_world();
    const std::vector<Box> boxes = site_boxes(tree);
    for (uint32_t i = 0; i < tree.region_count; ++i)
      centres[regions_[tree.first_region + i]] =
          to_float(to_world.point(to_double(boxes[i].center())));
  }
  return centres;
}

size_t SceneMap::bytes() const {
  return trees_.size_bytes() + nodes_.size_bytes() + items_.size_bytes() + regions_.size_bytes() +
         instances_.size_bytes() + allocated_bytes(guide_, targets_, hulls_);
}

}  // namespace ferry
