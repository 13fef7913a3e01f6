#pragma once

#include <unordered_map>

#include "bake/items.h"
#include "bake/material_table.h"
#include "bake/part_baker.h"
#include "bake/split.h"
#include "scene/region.h"

namespace ferry {

// What the items of a scene refer to, and where its regions go.
struct BakeContext {
  const MaterialTable& materials;
  BlobSink& blobs;
  uint64_t region_size = 0;
  std::unordered_map<AssetKey, const BakedPrototype*> prototypes;
};

// The pieces of the items that reach a cell, by rank. Instances are numbered on from the triangles.
std::vector<ItemPiece> pieces_of(const Items& items, const Cell& cell);

// Makes one region's blob. It welds first, so that the size is known before the cost of a BVH.
class RegionBuilder {
 public:
  // A bound on what building takes for each item, beside the item and its piece.
  static constexpr uint64_t kMemoryPerItem = 320;

  RegionBuilder(const Items& items, std::span<const ItemPiece> pieces, const BakeContext& context);

  // Exact, but for a guess at the BVH.
  uint64_t expected_bytes() const;
  RegionSummary store() &&;

 private:
  void add_triangles(std::span<const LooseTriangle> triangles, std::span<const ItemPiece> pieces);
  void extend(std::span<const LooseTriangle> triangles, std::span<const ItemPiece> pieces);
  void add_second_uvs(std::span<const LooseTriangle> triangles, std::span<const ItemPiece> pieces);
  RegionSurface surface_of(uint64_t mesh, uint32_t material_number);
  void order_triangles(std::span<const uint32_t> order);
  std::vector<AssetKey> assets() const;

  const BakeContext& context_;
  RegionContents contents_;
  std::vector<Box> triangle_boxes_;
  std::vector<Vec3f> excesses_;
  std::vector<Vec3f> cut_excesses_;
  std::vector<Box> instance_boxes_;
  std::vector<Box> cut_instance_boxes_;
  // By a material's number in the table: a surface that has it, for any mesh.
  std::unordered_map<uint32_t, RegionSurface> materials_;
};

}  // namespace ferry
