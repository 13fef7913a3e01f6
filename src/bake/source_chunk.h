#pragma once

#include "bake/survey.h"
#include "base/sections.h"

// How a task's items travel. A chunk has some of them, welded, with the materials and the sizes of
// the prototypes that they use, so that it needs no other chunk.
namespace ferry {

inline constexpr size_t kMaxChunkItems = 8192;

// A hash of some items that depends neither on their order nor on how materials are numbered.
struct ItemDigest {
  void add(const LooseTriangle& triangle, const BakedMaterial& material);
  void add(const Instance& instance, const BakedPrototype& prototype);
  void add(const ItemDigest& other);
  uint64_t items() const { return triangles + instances; }

  BlobId sum;
  Box bounds;
  uint64_t triangles = 0;
  uint64_t instances = 0;
};

// Of kMaxChunkItems at most.
Bytes encode_chunk(const Items& items, const Survey& survey);

// Reads the chunks of one task. Whatever they hold, it throws BadInput or gives items that are safe
// to bake.
class ChunkDecoder {
 public:
  explicit ChunkDecoder(size_t most_records) : most_records_(most_records) {}

  Items decode(ByteView chunk);

  // Of all the chunks so far. Of a prototype it knows only whether it is cut, and if not, its size.
  const MaterialTable& materials() const { return materials_; }
  const std::map<AssetKey, BakedPrototype>& prototypes() const { return prototypes_; }
  const ItemDigest& digest() const { return digest_; }

 private:
  std::vector<uint32_t> read_materials(SectionReader& reader);
  std::vector<LooseTriangle> read_triangles(SectionReader& reader);
  std::vector<Instance> read_instances(SectionReader& reader);
  bool has_room() const { return materials_.all().size() + prototypes_.size() <= most_records_; }

  size_t most_records_;
  MaterialTable materials_;
  std::map<AssetKey, BakedPrototype> prototypes_;
  ItemDigest digest_;
};

}  // namespace ferry
