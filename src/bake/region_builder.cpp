#include "bake/region_builder.h"

#include <algorithm>
#include <utility>

namespace ferry {

std::vector<ItemPiece> pieces_of(const Items& items, const Cell& cell) {
  RankedPieces pieces(items.size());
  items.for_each([&](const auto& list) {
    for (const auto& item : list)
      pieces.add(intersection(box_of(item), cell.bounds), rank_of(item));
  });
  return std::move(pieces).sorted();
}

RegionBuilder::RegionBuilder(const Items& items, std::span<const ItemPiece> pieces,
                             const BakeContext& context)
    : context_(context), draft_(context.materials) {
  LoosePrimitives::for_each([&]<typename T>() {
    std::vector<const T*> chosen;
    std::vector<Box>& boxes = boxes_[LoosePrimitives::kNumber<T>];
    chosen.reserve(min(pieces.size(), items.of<T>().size()));
    boxes.reserve(chosen.capacity());
    for_each_piece<T>(items, pieces, [&](const T& primitive, const Box& box) {
      chosen.push_back(&primitive);
      boxes.push_back(box);
    });
    ferry::store(chosen, draft_);
  });
  draft_.extend();
  for_each_piece<Instance>(items, pieces, [&](const Instance& instance, const Box& box) {
    Instances& instances = context.prototypes.at(instance.prototype)->is_cut ? cut_ : whole_;
    instances.all.push_back(instance);
    instances.boxes.push_back(box);
    has_excesses_ = has_excesses_ || instance.excess != Vec3f{};
  });
}

uint64_t RegionBuilder::expected_bytes() const {
  constexpr uint64_t kFraming = 160;
  constexpr uint64_t kPrimitivesPerNode = 24;
  constexpr uint64_t kInstancesPerNode = 3;
  uint64_t bytes = kFraming + draft_.bytes();
  for (const std::vector<Box>& boxes : boxes_)
    bytes += divide_up(boxes.size(), kPrimitivesPerNode) * sizeof(BvhNode);
  for (const size_t count : {whole_.all.size(), cut_.all.size()}) {
    bytes += divide_up(count, kInstancesPerNode) * sizeof(BvhNode) +
             count * (sizeof(StoredInstance) + (has_excesses_ ? sizeof(Vec3f) : 0));
  }
  return bytes;
}

std::vector<AssetKey> RegionBuilder::assets() const {
  Numbering<AssetKey> keys(0);
  for (const TextureBinding& binding : draft_.contents.bindings) {
    if (binding.texture != 0) keys(binding.texture);
  }
  for (const StoredInstance& instance : draft_.contents.instances) {
    const size_t known = keys.records().size();
    if (keys(instance.prototype) < known) continue;
    for (const AssetKey key : context_.prototypes.at(instance.prototype)->assets) keys(key);
  }
  std::vector<AssetKey> sorted = keys.records();
  std::ranges::sort(sorted);
  return sorted;
}

RegionSummary RegionBuilder::store() && {
  constexpr uint32_t kMapBoxes = 16;
  RegionSummary summary;
  const auto build = [&](std::vector<Box>& boxes, const BvhOptions& options) {
    Bvh tree = build_bvh(std::exchange(boxes, {}), options);
    summary.boxes.insert(summary.boxes.end(), tree.cover.begin(), tree.cover.end());
    return tree;
  };
  LoosePrimitives::for_each([&]<typename T>() {
    arrange(std::type_identity<T>(),
            build(boxes_[LoosePrimitives::kNumber<T>], {.cover_boxes = kMapBoxes}), draft_);
  });

  RegionContents& region = draft_.contents;
  const BvhOptions one_a_leaf{.leaf_items = 1,
                              .cover_boxes = summary.boxes.empty() ? kMapBoxes : kMapBoxes / 2};
  const auto list = [&](Instances& instances, std::vector<StoredInstance>& stored) {
    Bvh tree = build(instances.boxes, one_a_leaf);
    stored.reserve(tree.order.size());
    for (const uint32_t place : tree.order) {
      stored.push_back(instances.all[place]);
      if (has_excesses_) region.excesses.push_back(instances.all[place].excess);
    }
    instances = {};
    return std::move(tree.nodes);
  };
  region.instance_nodes = list(whole_, region.instances);
  region.cut_instance_nodes = list(cut_, region.cut_instances);

  const Bytes blob = encode_region(region);
  summary.blob = context_.blobs.put(blob);
  summary.bytes = blob.size();
  summary.assets = assets();
  summary.boxes.shrink_to_fit();  // It is kept to the end of the bake.
  return summary;
}

}  // namespace ferry
