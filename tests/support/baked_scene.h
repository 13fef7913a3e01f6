#pragma once

#include <map>

#include "bake/part_baker.h"
#include "scene/scene_index.h"

namespace ferry::testing {

struct Placement {
  uint64_t id;
  AssetKey prototype;
  Transform to_world;
};

// A whole scene in memory, in scene space.
struct SourceScene {
  std::vector<Mesh> meshes;
  std::map<AssetKey, std::vector<Mesh>> prototypes;
  std::vector<Placement> placements;
  std::map<AssetKey, TexelImage> masks;
  std::map<AssetKey, TexelImage> textures;
  std::map<AssetKey, std::vector<Placement>> nests;  // One may hold those with lower keys.
};

// One of the many ways to cut a scene, none of which may change a hit.
struct Cut {
  uint64_t region_size = uint64_t{1} << 30;
  bool cuts_prototypes = false;
};

// A scene baked into memory.
class BakedScene final : public BlobSource, private BlobSink {
 public:
  BakedScene(const SourceScene& source, const Cut& cut);

  const std::shared_ptr<const SceneIndex>& index() const { return index_; }

  Bytes read(const BlobId& id) const override { return blobs_.at(id); }
  void read_part(const BlobId& id, uint64_t offset, std::span<uint8_t> into) const override;
  std::string name_of(const BlobId& id) const override { return id.hex(); }

 private:
  BlobId put(ByteView blob) override;
  ScenePart bake_geometry(const SourceScene& source, const Cut& cut);

  std::map<BlobId, Bytes> blobs_;
  std::shared_ptr<const SceneIndex> index_;
};

}  // namespace ferry::testing
