#pragma once

#include <unordered_map>

#include "bake/material_table.h"
#include "bake/network_list.h"
#include "bake/numbering.h"
#include "scene/primitives/triangle_packing.h"

namespace ferry {

// A region's contents while they are gathered, with the surfaces that all kinds of primitive share.
class RegionDraft {
 public:
  struct Name {
    uint32_t surface;
    uint32_t index;
  };

  explicit RegionDraft(const MaterialTable& materials) : table_(materials) {}

  // What the region is to store for a loose primitive. It adds the surface and material if new.
  Name name(uint64_t mesh, uint32_t index, uint32_t material);
  // These two concern the materials so far. The second adds their extras, if any of them has some.
  bool needs_second_uvs() const;
  void extend();

  // The size of the records so far, with the triangles not yet packed.
  uint64_t bytes() const;

  RegionContents contents;
  IndexedTriangles<OwnedArray> unpacked;  // They wait for their tree.

 private:
  struct MeshAndMaterial {
    uint64_t mesh;
    uint64_t material;
  };

  RegionSurface surface_of(uint64_t mesh, uint32_t material_number);

  const MaterialTable& table_;
  NetworkList networks_;
  Numbering<MeshAndMaterial> surfaces_{0};
  std::vector<const BakedMaterial*> used_;  // For each of the region's materials.
  // By a material's number in the table: a surface that has it, for any mesh.
  std::unordered_map<uint32_t, RegionSurface> materials_;
};

template <typename T>
std::vector<T> permuted(const std::vector<T>& records, std::span<const uint32_t> order) {
  std::vector<T> result;
  result.reserve(order.size());
  for (const uint32_t index : order) result.push_back(records[index]);
  return result;
}

}  // namespace ferry
