#include "protocol/probe/kernel_probe.h"

#include <algorithm>

#include "bake/part_baker.h"
#include "base/formats.h"
#include "base/units.h"
#include "protocol/probe/probe_scene.h"
#include "protocol/versions.h"
#include "render/film_layout.h"
#include "render/local_tracer.h"
#include "scene/image_blob.h"

namespace ferry {
namespace {

constexpr AssetKey kPrototype = 100;
constexpr uint64_t kRegionBytes = 4 * kKilobyte;  // So that rays cross several.
constexpr uint64_t kPartBytes = kKilobyte;
constexpr uint64_t kCacheBytes = 512 * kKilobyte;

class BlobsInMemory final : public BlobSource, public BlobSink {
 public:
  Bytes read(const BlobId& id) const override { return blobs_.at(id); }
  void read_part(const BlobId& id, uint64_t offset, std::span<uint8_t> into) const override {
    std::ranges::copy(ByteView(blobs_.at(id)).subspan(offset, into.size()), into.begin());
  }
  std::string name_of(const BlobId& id) const override { return "the probe's blob " + id.hex(); }
  BlobId put(ByteView blob) override {
    return blobs_.try_emplace(BlobId::of(blob), blob.begin(), blob.end()).first->first;
  }

 private:
  std::map<BlobId, Bytes> blobs_;
};

std::shared_ptr<const SceneIndex> bake(const ProbeScene& scene, BlobSink& blobs) {
  ScenePart parts;
  const std::array<BakedPrototype, ProbeScene::kPrototypes> prototypes{
      bake_prototype(kPrototype, std::array{scene.prototype(0)}, blobs),
      bake_cut_prototype(kPrototype + 1, std::array{scene.prototype(1)}, kPartBytes, blobs, parts)};
  std::vector<Instance> instances;
  for (size_t i = 0; i < prototypes.size(); ++i) {
    const Transform to_world = ProbeScene::prototype_to_world(i);
    instances.push_back(
        Instance::place(i + 1, kPrototype + i, prototypes[i].bounds, to_world).value());
    parts.names.objects.add(scene.materials[i].name);
  }
  ScenePart whole = bake_part(scene.meshes(), instances, prototypes, kRegionBytes, blobs);
  whole.join(std::move(parts));
  whole.assets.push_back(prototypes[0].asset);
  for (const auto& [key, image] : scene.masks) whole.assets.push_back(bake_mask(key, image, blobs));
  for (const auto& [key, image] : scene.textures) {
    whole.assets.push_back(bake_texture(key, image, blobs));
  }
  return std::make_shared<SceneIndex>(
      encode_index({std::move(whole), {}, {{"kernel probe shot", "{}"}}}), "the probe's scene");
}

// Of the sums, and of the image that is developed from them and from the mattes.
uint64_t hash_of_sums(const Frame& frame, const BlobSource& blobs) {
  RegionCache regions(*frame.scene, blobs, kCacheBytes);
  PageCache pages(kCacheBytes);
  LocalTracer tracer(frame, blobs, regions, pages);
  TileSums film(frame.shot.window(), frame.film.channel_count());
  tracer.add_samples(0, frame.shot.samples, film);
  uint64_t hash = hash_bytes(bytes_of<Sum>(film.sums()));
  Image image = blank_image(frame.shot, frame.scene->id());
  develop(frame.film, film, frame.shot.samples, image);
  for (const auto& channel : image.channels)
    hash = hash_bytes(bytes_of<float>(channel.second), hash);
  return hash;
}

}  // namespace

ProbeHashes bake_and_render(const ProbeScene& scene) {
  BlobsInMemory blobs;
  const std::shared_ptr<const SceneIndex> index = bake(scene, blobs);
  ProbeHashes hashes{.blobs = index->id().low};
  for (const TexelImage* image : {&scene.sky, &scene.ies_profile})
    blobs.put(encode_image_blob(*image));
  for (const Shot& shot : scene.shots) {
    const Frame frame(index, shot, [&](const BlobId& id) { return blobs.read(id); });
    hashes.sums = hash_of(hashes.sums, hash_of_sums(frame, blobs));
  }
  return hashes;
}

uint64_t kernel_probe() {
  const ProbeHashes hashes = bake_and_render(ProbeScene());
  uint64_t formats = hash_of(kProtocolVersion, FilmLayout::kFormat);
  for (const std::string_view tag : kFormatTags) formats = hash_bytes(bytes_of(tag), formats);
  return hash_of(formats, hashes.blobs, hashes.sums);
}

}  // namespace ferry
