#include "scene/merged/expansion.h"

namespace ferry {
namespace {

size_t leaf_count(std::span<const BvhNode> nodes) {
  size_t leaves = 0;
  for (const BvhNode& node : nodes) {
    for (const int lane : node.lanes()) leaves += node.count[lane] != 0 ? 1 : 0;
  }
  return leaves;
}

uint64_t expanded_bytes(const Region& region) {
  const size_t joints = Primitives::kCount > 1 ? 1 : 0;
  const size_t nodes = joints + region.instance_nodes.size() + region.cut_instance_nodes.size();
  const size_t instances =
      leaf_count(region.instance_nodes) + leaf_count(region.cut_instance_nodes);
  return nodes * sizeof(MergedNode) + instances * sizeof(MergedInstance) +
         Primitives::sum([&]<typename Kind>() {
           return Kind::nodes(region).size() * sizeof(MergedNode) +
                  leaf_count(Kind::nodes(region)) * sizeof(MergedLeafOf<Kind>);
         });
}

}  // namespace

class Expansion::Copier {
 public:
  Copier(TreeArena& arena, Expansion& expansion, const Region& region, uint32_t number)
      : arena_(arena), expansion_(expansion), region_(region), number_(number) {}

  // One more node joins the trees, if there are several.
  Branch copy_primitives() {
    MergedNode joint;
    joint.clear();
    int trees = 0;
    Box box;
    Primitives::for_each([&]<typename Kind>() {
      if (Kind::nodes(region_).empty()) return;
      joint.set_child(
          trees, copy_tree(Kind::nodes(region_), std::bind_front(&Copier::copy_leaf<Kind>, this)));
      box.add(joint.child(trees++).box);
    });
    if (trees <= 1) return joint.child(0);
    joint.set_orders();
    return {box, add(joint)};
  }
  Branch copy_instances() {
    return copy_tree(region_.instance_nodes,
                     [&](uint32_t place, uint32_t) { return copy_instance(place); });
  }
  Branch copy_cut_instances(const SceneMap& map) {
    return copy_tree(region_.cut_instance_nodes, [&](uint32_t place, uint32_t) {
      const Instance instance = region_.cut_instance(place);
      const MergedLink link =
          add({.instance = instance, .map_tree = map.tree_of_prototype(instance.prototype)});
      return Branch{instance.bounds, MergedLink::to(MergedLink::kCutInstance, link.index())};
    });
  }

 private:
  // Children come after their parent, so going backwards finds each child's box ready.
  template <typename CopyLeaf>
  Branch copy_tree(std::span<const BvhNode> nodes, CopyLeaf copy) {
    if (nodes.empty()) return {{}, MergedLink::to(MergedLink::kUnmerged)};
    const MergedLink root = expansion_.block_.take<MergedNode>(nodes.size());
    std::vector<Box> boxes(nodes.size());
    for (size_t index = nodes.size(); index-- > 0;) {
      const BvhNode& node = nodes[index];
      MergedNode& merged = arena_.at<MergedNode>(TreeArena::after<MergedNode>(root, index));
      merged.clear();
      for (const int lane : node.lanes()) {
        Branch branch;
        if (node.count[lane] == 0) {
          const uint32_t child = node.first_node + node.offset[lane];
          branch = {boxes[child], TreeArena::after<MergedNode>(root, child)};
        } else {
          branch = copy(node.first_item + node.offset[lane], node.count[lane]);
        }
        // The blob's box is the tighter of the two where the region's cell clipped an item.
        branch.box = intersection(branch.box, node.box(lane));
        if (branch.box.empty()) continue;
        merged.set_child(lane, branch);
        boxes[index].add(branch.box);
      }
      merged.set_orders();
    }
    return {boxes[0], root};
  }

  template <typename Kind>
  Branch copy_leaf(uint32_t first, uint32_t count) {
    const uint32_t see_through = bits_where((1U << count) - 1, [&](int lane) {
      return kSearchesItself<Kind> ||
             region_.is_see_through(region_.surfaces[Kind::records(region_)[first + lane].surface]);
    });
    const MergedLink link = expansion_.block_.take<MergedLeafOf<Kind>>();
    auto& leaf = arena_.at<MergedLeafOf<Kind>>(link);
    leaf.start = {number_, first, count, see_through, Primitives::kNumber<Kind>};
    if constexpr (kSearchesItself<Kind>) {
      return {{Vec3f{1, 1, 1} * -kInfinity, Vec3f{1, 1, 1} * kInfinity}, link};
    } else {
      leaf.lanes = Kind::lanes(region_, first, count);
      return {Kind::box(leaf.lanes), link};
    }
  }

  Branch copy_instance(uint32_t place) {
    const Instance instance = region_.instance(place);
    const Branch& prototype = expansion_.prototypes_.at(instance.prototype)->roots()[0];
    if (prototype.box.empty()) return prototype;
    return {instance.bounds, add({instance, number_, place, prototype.link})};
  }

  template <typename Record = MergedInstance>
  MergedLink add(const Record& record) {
    const MergedLink link = expansion_.block_.take<Record>();
    arena_.at<Record>(link) = record;
    return link;
  }

  TreeArena& arena_;
  Expansion& expansion_;
  const Region& region_;
  const uint32_t number_;
};

std::shared_ptr<Expansion> Expansion::allocate(TreeArena& arena, const Region& region) {
  std::optional<TreeArena::Block> block =
      arena.allocate(expanded_bytes(region), TreeArena::Reserve::kLeave);
  if (!block) return nullptr;
  return std::shared_ptr<Expansion>(new Expansion(std::move(*block)));
}

std::shared_ptr<const Expansion> Expansion::of_prototype(TreeArena& arena,
                                                         const Region& prototype) {
  const std::shared_ptr<Expansion> expansion = allocate(arena, prototype);
  if (expansion) expansion->roots_[0] = Copier(arena, *expansion, prototype, 0).copy_primitives();
  return expansion;
}

std::shared_ptr<const Expansion> Expansion::of_region(TreeArena& arena, const SceneMap& map,
                                                      uint32_t number, const Region& region,
                                                      Prototypes prototypes) {
  const std::shared_ptr<Expansion> expansion = allocate(arena, region);
  if (!expansion) return nullptr;
  expansion->prototypes_ = std::move(prototypes);
  Copier copier(arena, *expansion, region, number);
  expansion->roots_[0] = copier.copy_primitives();
  // A ray that is inside one instance never enters another.
  if (map.is_part(number)) return expansion;
  expansion->roots_[1] = copier.copy_instances();
  expansion->roots_[2] = copier.copy_cut_instances(map);
  return expansion;
}

}  // namespace ferry
