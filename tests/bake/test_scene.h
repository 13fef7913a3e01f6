#pragma once

#include <map>
#include <mutex>

#include "bake/baker.h"
#include "scene/primitives/triangles.h"

namespace ferry::testing {

class KeptBlobs final : public BlobSink {
 public:
  BlobId put(ByteView blob) override;
  const Bytes& at(const BlobId& id) const { return blobs_.at(id); }

 private:
  std::mutex mutex_;
  std::map<BlobId, Bytes> blobs_;
};

// A rolling square of 2 * cells^2 triangles, with normals and texture coordinates.
Mesh terrain(uint64_t id, uint32_t cells, Vec3f corner = {}, float side = 100);
// Triangles that share nothing, up to `size` across, anywhere in a cube of side 100.
Mesh soup(uint64_t id, uint32_t count, float size);
Mesh quad(uint64_t id, float half_side, float height = 0);

Mesh with_material(Mesh mesh, Material material);
// Gives it second coordinates, and a material with extras and math that reads them.
Mesh with_extras(Mesh mesh, AssetKey texture);
Material glowing(float radiance);
Material textured(AssetKey key, TextureTarget target = TextureTarget::kBaseColor);
ImageSource plain_image(AssetKey key, Rgba value, uint32_t side = 8);

std::vector<Triangles::Record> triangles_of(const Region& region);

// A scene as calls to a sink, which can be made in any order.
struct TestScene {
  void add(Mesh mesh, const Transform& transform = {}, AssetKey prototype = 0);
  void place(uint64_t id, AssetKey prototype, const Transform& to_world);
  // Anywhere in a square of side 100, with ids from `first_id`.
  void scatter(AssetKey prototype, uint64_t first_id, uint32_t count);

  std::vector<std::function<void(SceneSink&)>> calls;
};

struct Baked {
  Baked(const TestScene& source, const BakeOptions& options, int threads = 4);

  Region open(const BlobId& id) const { return {blobs.at(id), id.hex()}; }
  // Covers every blob, and all that the index is made from.
  BlobId fingerprint() const { return BlobId::of(encode_part(scene.whole)); }

  KeptBlobs blobs;
  SceneDescription scene;
};

}  // namespace ferry::testing
