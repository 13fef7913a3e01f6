#pragma once

#include "geometry/anchor_grid.h"
#include "scene/baked_layers.h"
#include "scene/scene_map.h"
#include "scene/scene_part.h"
#include "shading/lights/moving_rows.h"

namespace ferry {

struct NamedShot {
  std::string name;
  std::string json;  // Any images in it are blobs of kind kShotImage.
};

struct SceneDescription {
  ScenePart whole;
  // Scene space, in which everything is baked and traced, has its zero here in the source's
  // coordinates. It keeps floats fine for a scene that lies far from the source's zero.
  Vec3d origin;
  std::vector<NamedShot> shots;  // At least one. The first is the default.
  AnchorGrid grid;
  std::vector<LightAnchor> light_anchors;  // Sorted by id. Those that are zero may be left out.
  std::string allowed;  // What the bake went on without, in its importer's words. Empty if nothing.
  bool has_motion = false;
  std::vector<RowMotion> light_motions;  // Sorted by id.
  std::vector<Vec3d> lasting_hull;  // As in SceneIndex. If it is empty, the whole's hull serves.
  // If it has motion: the bounds of the world as the shutter opens. They are not stored.
  Box opening_bounds;
  bool nests_glass = false;  // As in SceneIndex.
  BakedLayers layers;
};

// Builds the map. A scene's id is the id of this blob.
Bytes encode_index(SceneDescription scene);

// The one blob of a scene that every node holds: the map, the light table, the shots, and the names
// of all the other blobs. Construction checks it, and throws BadInput with `name`.
class SceneIndex {
 public:
  struct RegionRecord {
    BlobId blob;
    uint64_t bytes;
    uint32_t first_companion;
    uint32_t companion_count;
  };
  struct AssetRecord {
    Asset asset;
    uint32_t home;  // The region that it is stored with: one that uses it, or else 0.
    uint32_t unused = 0;
  };

  // What the blob holds (docs/formats.md), unchecked.
  struct Sections {
    std::span<const RegionRecord> regions;
    std::span<const AssetRecord> assets;
    std::span<const uint32_t> companions;
    std::span<const EmissiveTriangle> lights;
    SceneMap::Sections map;
    SceneNames names;
    Vec3d origin;
    Box bounds;
    AnchorGrid grid;
    SceneCounts counts;
    std::vector<NamedShot> shots;
    std::span<const Vec3d> hull;
    std::span<const Vec3f> light_anchors;
    std::span<const char> allowed;
    std::span<const uint8_t> has_motion;  // One byte if so, and else none.
    std::span<const RowMotion> light_motions;
    std::span<const Vec3d> lasting_hull;
    std::span<const uint8_t> nests_glass;  // One byte if so, and else none.
    StoredLayers layers;
  };

  SceneIndex(Bytes blob, const std::string& name);
  SceneIndex(const SceneIndex&) = delete;
  SceneIndex& operator=(const SceneIndex&) = delete;

  const BlobId& id() const { return id_; }
  ByteView blob() const { return blob_; }
  const Sections& sections() const { return stored_; }
  Vec3d origin() const { return stored_.origin; }
  const AnchorGrid& grid() const { return stored_.grid; }
  const Box& bounds() const { return stored_.bounds; }  // In scene space; empty if the scene is.
  // Points in scene space that reach as far as the scene does, in any direction. An index that was
  // made without a hull gives the corners of its bounds.
  std::span<const Vec3d> hull() const { return stored_.hull; }
  // The same, with what is animated as it stands at its source's start. So every frame has one top.
  std::span<const Vec3d> lasting_hull() const {
    return stored_.lasting_hull.empty() ? hull() : stored_.lasting_hull;
  }
  const SceneCounts& counts() const { return stored_.counts; }
  const SceneMap& map() const { return map_; }
  std::span<const EmissiveTriangle> lights() const { return stored_.lights; }  // Sorted by id.
  // One for each light of a wide scene, and otherwise none.
  std::span<const Vec3f> light_anchors() const { return stored_.light_anchors; }
  std::span<const RowMotion> light_motions() const { return stored_.light_motions; }
  // If not, no hit depends on a ray's time.
  bool has_motion() const { return !stored_.has_motion.empty(); }
  // Whether its source gives each solid of glass an index of its own. If not, a material's `ior` is
  // the ratio of the indices on the two sides of its surface.
  bool nests_glass() const { return !stored_.nests_glass.empty(); }
  std::span<const NamedShot> shots() const { return stored_.shots; }
  const SceneNames& names() const { return stored_.names; }
  const StoredLayers& layers() const { return stored_.layers; }
  std::string_view allowed() const { return {stored_.allowed.data(), stored_.allowed.size()}; }

  std::span<const RegionRecord> regions() const { return stored_.regions; }
  std::span<const AssetRecord> assets() const { return stored_.assets; }
  // The masks and prototypes that must be resident to trace a region, as indices into `assets`.
  std::span<const uint32_t> companions(uint32_t region) const {
    const RegionRecord& record = stored_.regions[region];
    return stored_.companions.subspan(record.first_companion, record.companion_count);
  }
  // Throws BadInput unless the scene has such an asset.
  uint32_t find_asset(AssetKey key, AssetKind kind) const;

  // The size of the regions, prototypes and small masks, and the size of all the other assets.
  uint64_t geometry_bytes() const;
  uint64_t texture_bytes() const;
  // The blob, and the tables that are derived from it.
  uint64_t resident_bytes() const;

 private:
  void check(const SectionReader& reader) const;
  // Where the key is in `assets_by_key_`, or else would go.
  size_t place_of(AssetKey key) const;

  Bytes blob_;
  std::string name_;
  BlobId id_;
  Sections stored_;
  std::vector<Vec3d> corners_of_bounds_;  // Only if the blob has no hull.
  SceneMap map_;
  // A hash table of indices into `assets`, each plus one, probed linearly. Every lookup of a texel
  // starts here, and so it is small.
  std::vector<uint32_t> assets_by_key_;
};

// The tag that a blob which starts so must have, to be an index that this version reads. All of
// those begin with the same three sections.
std::string_view index_tag_for(ByteView start);

// Reads only the names for a Cryptomatte. Finished images need them after an upgrade, so every
// format keeps those of materials and objects in the same sections. Throws BadInput.
NameList names_in(ByteView index, NameKind kind);

}  // namespace ferry
