#include "bake/region_builder.h"

#include <algorithm>
#include <utility>

#include "geometry/sliver.h"

namespace ferry {
namespace {

// What a region must keep of a primitive's piece. It may be nothing.
Box needed_of(const LooseTriangle& triangle, const Box& piece) {
  return ferry::needed_of(triangle.corners, piece);
}
Box needed_of(const auto& /*primitive*/, const Box& piece) { return piece; }

template <typename T>
Bvh tree_of(std::type_identity<T>, std::span<const Box> boxes, const BvhOptions& options,
            RegionDraft&) {
  return build_bvh(boxes, options);
}

}  // namespace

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
    for_each_piece<T>(items, pieces, [&](const T& primitive, const Box& piece) {
      const Box box = needed_of(primitive, piece);
      // A region must have something in it.
      if (box.empty() && !chosen.empty()) return;
      chosen.push_back(&primitive);
      boxes.push_back(box.empty() ? Box{piece.lower, piece.lower} : box);
    });
    ferry::store(chosen, draft_);
  });
  draft_.extend();
  const auto add = [&](const Instance& instance, const Box& box) -> Instances& {
    Instances& instances = context.prototypes.at(instance.prototype)->is_cut ? cut_ : whole_;
    instances.all.push_back(instance);
    instances.boxes.push_back(box);
    has_excesses_ = has_excesses_ || instance.excess != Vec3f{};
    return instances;
  };
  for_each_piece<Instance>(items, pieces, add);
  for_each_piece<MovingInstance>(items, pieces,
                                 [&](const MovingInstance& instance, const Box& box) {
                                   add(instance, box).motions.push_back(instance.motion);
                                   has_motions_ = true;
                                 });
}

InstanceMotion RegionBuilder::Instances::motion_of(size_t place) const {
  const size_t still = all.size() - motions.size();
  return place < still ? InstanceMotion{.bounds = {all[place].bounds, all[place].bounds}}
                       : motions[place - still];
}

MovingBvh RegionBuilder::Instances::tree(const BvhOptions& options) const {
  if (motions.empty()) return {build_bvh(boxes, options)};
  std::vector<MovingItem> items;
  items.reserve(all.size());
  for (size_t place = 0; place < all.size(); ++place)
    items.push_back({motion_of(place).change.span, motion_of(place).bounds});
  return build_moving_bvh(boxes, items, options);
}

uint64_t RegionBuilder::expected_bytes() const {
  constexpr uint64_t kFraming = 160;
  constexpr uint64_t kPrimitivesPerNode = 24;
  constexpr uint64_t kInstancesPerNode = 3;
  uint64_t bytes = kFraming + draft_.bytes();
  for (const std::vector<Box>& boxes : boxes_)
    bytes += divide_up(boxes.size(), kPrimitivesPerNode) * sizeof(BvhNode);
  bytes +=
      divide_up(draft_.contents.motion.triangles.size(), kPrimitivesPerNode) * sizeof(NodeMotion);
  for (const size_t count : {whole_.all.size(), cut_.all.size()}) {
    bytes += divide_up(count, kInstancesPerNode) * sizeof(BvhNode) +
             count * (sizeof(StoredInstance) + (has_excesses_ ? sizeof(Vec3f) : 0));
    if (has_motions_)
      bytes +=
          divide_up(count, kInstancesPerNode) * sizeof(NodeMotion) + count * sizeof(InstanceMotion);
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
  const auto covered = [&](Bvh tree) {
    summary.boxes.insert(summary.boxes.end(), tree.cover.begin(), tree.cover.end());
    return tree;
  };
  LoosePrimitives::for_each([&]<typename T>() {
    const std::type_identity<T> kind;
    Bvh tree = tree_of(kind, std::exchange(boxes_[LoosePrimitives::kNumber<T>], {}),
                       {.cover_boxes = kMapBoxes}, draft_);
    arrange(kind, covered(std::move(tree)), draft_);
  });

  RegionContents& region = draft_.contents;
  const BvhOptions one_a_leaf{.leaf_items = 1,
                              .cover_boxes = summary.boxes.empty() ? kMapBoxes : kMapBoxes / 2};
  const auto list = [&](Instances& instances, std::vector<StoredInstance>& stored,
                        std::vector<NodeMotion>& motions) {
    MovingBvh built = instances.tree(one_a_leaf);
    Bvh tree = covered(std::move(built.swept));
    motions = std::move(built.motions);
    stored.reserve(tree.order.size());
    for (const uint32_t place : tree.order) {
      stored.push_back(instances.all[place]);
      if (has_excesses_) region.excesses.push_back(instances.all[place].excess);
      if (has_motions_) region.motion.instances.push_back(instances.motion_of(place));
    }
    instances = {};
    return std::move(tree.nodes);
  };
  region.instance_nodes = list(whole_, region.instances, region.motion.instance_nodes);
  region.cut_instance_nodes = list(cut_, region.cut_instances, region.motion.cut_instance_nodes);

  const Bytes blob = encode_region(region);
  summary.blob = context_.blobs.put(blob);
  summary.bytes = blob.size();
  summary.assets = assets();
  summary.boxes.shrink_to_fit();  // It is kept to the end of the bake.
  return summary;
}

}  // namespace ferry
