#pragma once

#include <unordered_map>

#include "bake/items.h"
#include "bake/part_baker.h"
#include "bake/region_draft.h"
#include "bake/split.h"

namespace ferry {

// What the items of a scene refer to, and where its regions go.
struct BakeContext {
  const MaterialTable& materials;
  BlobSink& blobs;
  uint64_t region_size = 0;
  std::unordered_map<AssetKey, const BakedPrototype*> prototypes;
  bool has_motion = false;  // It only guides the use of memory.
};

// The pieces of the items that reach a cell, by rank.
std::vector<ItemPiece> pieces_of(const Items& items, const Cell& cell);

// Calls `visit(item, box)` for each piece of an item of this kind, in their order.
template <typename T>
void for_each_piece(const Items& items, std::span<const ItemPiece> pieces, auto visit) {
  const size_t first = ItemKinds::sum([&]<typename Other>() {
    return ItemKinds::kNumber<Other> < ItemKinds::kNumber<T> ? items.of<Other>().size() : 0;
  });
  const std::span<const T> own = items.of<T>();
  if (own.empty()) return;
  for (const ItemPiece& piece : pieces) {
    if (piece.item - first < own.size()) visit(own[piece.item - first], piece.box);
  }
}

// Makes one region's blob. It welds first, so that the size is known before the cost of a BVH.
class RegionBuilder {
 public:
  // A bound on what building takes for each item, beside the item and its piece.
  static constexpr uint64_t kMemoryPerItem = 320;

  RegionBuilder(const Items& items, std::span<const ItemPiece> pieces, const BakeContext& context);

  // Its size before packing, which saves about a third, with a guess at the BVH.
  uint64_t expected_bytes() const;
  RegionSummary store() &&;

 private:
  // Those of whole prototypes, or of cut ones.
  struct Instances {
    InstanceMotion motion_of(size_t place) const;
    MovingBvh tree(const BvhOptions& options) const;

    std::vector<Instance> all;
    std::vector<Box> boxes;
    std::vector<InstanceMotion> motions;  // Of the last of them.
  };

  std::vector<AssetKey> assets() const;

  const BakeContext& context_;
  RegionDraft draft_;
  std::array<std::vector<Box>, LoosePrimitives::kCount> boxes_;
  Instances whole_;
  Instances cut_;
  bool has_excesses_ = false;
  bool has_motions_ = false;
};

}  // namespace ferry
