#pragma once

#include "bake/hull/envelope.h"
#include "bake/primitives/loose_brick.h"
#include "bake/source.h"
#include "geometry/moving_instance.h"
#include "scene/blobs.h"
#include "scene/scene_part.h"
#include "shading/lights/moving_rows.h"

// Baking of what fits in memory, on the calling thread: for the generator, and for tests. Meshes
// are in scene space, and of any size.
namespace ferry {

// A sixteen-thousandth of the geometry, rounded up to a power of two, within 256 KB to 4 MB.
// A hair's segment is ten times as long as hairs are apart, so small regions would nearly all share
// it. So it is also at least a 64th of the curves. See journal/curves.md.
uint64_t default_region_size(uint64_t geometry_bytes, uint64_t curve_segments = 0);

Asset bake_texture(AssetKey key, const TexelImage& image, BlobSink& blobs);
// The coverage is the image's alpha. An image of floats has none, and is a field (field_mask.h).
Asset bake_mask(AssetKey key, const TexelImage& image, BlobSink& blobs);

// The same, for an image that is never in memory whole. Its texels come in order, in any runs.
using PourTexels = std::function<void(const std::function<void(std::span<const uint32_t>)>&)>;
Asset bake_texture(AssetKey key, const TextureShape& shape, uint64_t fingerprint,
                   const PourTexels& pour, BlobSink& blobs);
Asset bake_mask(AssetKey key, const TextureShape& shape, const PourTexels& pour, BlobSink& blobs);

// A whole prototype is one blob, which is resident with the regions that use it. A cut one is made
// into regions of its own, and has no `asset` or `assets`.
struct BakedPrototype {
  // Of each of its primitives, and of them all: see items.h.
  uint64_t heft() const { return bricks > 0 ? kBrickHeft : 1; }
  uint64_t weight() const { return triangles * heft(); }
  // An Instance or a MovingInstance of it, with bounds as tight as are known.
  auto fitted(const auto& instance) const {
    return envelope ? envelope->fitted(instance, bounds) : instance;
  }

  Asset asset;
  Box bounds;  // For Instance::place.
  uint64_t triangles = 0;
  std::vector<AssetKey> assets;          // The textures and masks that it names.
  std::vector<EmissiveTriangle> lights;  // In object space, with instance zero.
  uint64_t emissive_triangles = 0;       // Among `lights` or not.
  bool is_cut = false;
  std::vector<RowMotion> light_motions;      // Of those lights that deform, sorted by id.
  uint64_t bricks = 0;                       // In a volume, all of `triangles` are these.
  uint64_t nested_triangles = 0;             // Those that `bake_nest` found its members to show.
  std::shared_ptr<const Envelope> envelope;  // Only a nest has one.
};

// Not for a volume.
BakedPrototype bake_prototype(AssetKey key, std::span<const Mesh> meshes, BlobSink& blobs);

// Adds the prototype's parts, and its count of bricks, to `whole`. The result's asset has only a
// key, and is not to be listed.
BakedPrototype bake_cut_prototype(AssetKey key, std::span<const Mesh> meshes, uint64_t region_size,
                                  BlobSink& blobs, ScenePart& whole);

// The same for a nest (nests.h), whose members are placed in its own space. It adds their count.
BakedPrototype bake_nest(AssetKey key, std::span<const Instance> instances,
                         std::span<const BakedPrototype> prototypes, uint64_t region_size,
                         BlobSink& blobs, ScenePart& whole,
                         std::span<const MovingInstance> moving = {});

// Cuts meshes and instances into regions of about `region_size` bytes at most. The result lists no
// assets and does not count the prototypes' unique triangles: the caller adds those that it baked.
// What moves gets no rows in the light table, and the scene's description must say `has_motion`.
ScenePart bake_part(std::span<const Mesh> meshes, std::span<const Instance> instances,
                    std::span<const BakedPrototype> prototypes, uint64_t region_size,
                    BlobSink& blobs, std::span<const MovingInstance> moving = {});

}  // namespace ferry
