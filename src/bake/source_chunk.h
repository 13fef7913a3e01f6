#pragma once

#include "bake/survey.h"
#include "base/sections.h"

// How a task's items travel. A chunk has some of them, welded, with the materials and the sizes of
// the prototypes that they use, so that it needs no other chunk.
namespace ferry {

inline constexpr size_t kMaxChunkItems = 8192;

// Moving the origin, or padding a box, may take a coordinate a little further than a source may.
inline bool is_near(Vec3f point) {
  return is_finite(point) && max_component(abs(point)) <= 4 * kMaxCoordinate;
}

// A hash of some items that depends neither on their order nor on how materials are numbered.
struct ItemDigest {
  template <LoosePrimitive T>
  void add(T primitive, const BakedMaterial& material) {
    primitive.material = 0;
    add_item(used_bytes_of(primitive), material.fingerprint, box_of(primitive));
    ++counts.of<T>();
  }
  void add(const Instance& instance, const BakedPrototype& prototype);
  void add(const MovingInstance& instance, const BakedPrototype& prototype);
  void add(const ItemDigest& other);
  void add_item(ByteView record, const BlobId& salt, const Box& box);

  BlobId sum;
  Box bounds;
  ItemCounts counts;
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
  std::vector<Instance> read_instances(SectionReader& reader);
  std::vector<MovingInstance> read_moving_instances(SectionReader& reader);
  const BakedPrototype& note_prototype(AssetKey key, uint64_t whole_triangles);
  std::shared_ptr<const Program> shared(Program program);
  bool has_room() const { return materials_.all().size() + prototypes_.size() <= most_records_; }

  size_t most_records_;
  MaterialTable materials_;
  std::map<AssetKey, BakedPrototype> prototypes_;
  std::map<uint64_t, std::shared_ptr<const Program>> programs_;  // By their hashes.
  ItemDigest digest_;
};

}  // namespace ferry
