#include "protocol/probe/kernel_probe.h"

#include <algorithm>

#include "bake/emitters.h"
#include "bake/hull/hull.h"
#include "bake/part_baker.h"
#include "base/formats.h"
#include "base/units.h"
#include "protocol/control.pb.h"
#include "protocol/probe/probe_motion.h"
#include "protocol/probe/probe_scene.h"
#include "protocol/probe/schema_hash.h"
#include "protocol/versions.h"
#include "protocol/wire/ray_record.h"
#include "render/cache/training.h"
#include "render/film/film_layout.h"
#include "render/local_tracer.h"
#include "scene/image_blob.h"

namespace ferry {
namespace {

constexpr AssetKey kPrototype = 100;
constexpr AssetKey kNest = 110;
constexpr uint64_t kRegionBytes = 4 * kKilobyte;  // So that rays cross several.
constexpr uint64_t kPartBytes = kKilobyte;
constexpr AnchorGrid kWideGrid{4};  // So that the lights have several anchors.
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

// Of the sums, and of the image that is developed from them and from the parts. The rays' records
// are hashed into `rays`.
uint64_t hash_of_sums(const Frame& frame, const BlobSource& blobs, uint64_t& rays) {
  RegionCache regions(*frame.scene, blobs, kCacheBytes);
  PageCache pages(kCacheBytes);
  LocalTracer tracer(frame, blobs, regions, pages);
  Bytes records;
  tracer.watch([&](const LocalTracer::Wave& wave) {
    records.clear();
    for (size_t i = 0; i < wave.paths.size(); ++i)
      RayRecord::write(records, wave.paths[i], wave.casts[i].hit, {});
    for (const ShadowRay& shadow : wave.shadows) RayRecord::write(records, shadow, {});
    rays = hash_bytes(records, rays);
  });
  TileSums film(frame.shot.window(), frame.film);
  tracer.add_samples(0, frame.shot.samples, film);
  uint64_t hash = hash_bytes(bytes_of<Sum>(film.sums()));
  Image image = header_of_both(frame.shot, frame.scene->id()).blank(frame.shot.window());
  develop(frame.film, film, frame.shot.samples, image);
  for (const auto& channel : image.channels)
    hash = hash_bytes(bytes_of<float>(channel.second), hash);
  return hash;
}

}  // namespace

std::shared_ptr<const SceneIndex> bake_probe(const ProbeScene& scene, bool is_wide,
                                             BlobSink& blobs) {
  const AnchorGrid grid = is_wide ? kWideGrid : AnchorGrid{};
  const Transform place = Transform::translate(grid.is_wide() ? scene.far_place : Vec3d{});
  ScenePart parts;
  std::vector<BakedPrototype> prototypes{
      bake_prototype(kPrototype, std::array{scene.prototype(0), scene.lining()}, blobs),
      bake_cut_prototype(kPrototype + 1, std::array{scene.prototype(1)}, kPartBytes, blobs, parts)};
  std::vector<Mesh> meshes = scene.meshes();
  const auto with_two_uv_sets = std::ranges::find(scene.materials, "satin", &Material::name);
  meshes.push_back(
      ProbeMotion::bending(scene.prototype(with_two_uv_sets - scene.materials.begin())));
  for (const Mesh& mesh : meshes) parts.join({.hull = hull_of(mesh, place)});
  if (grid.is_wide()) {
    prototypes.push_back(bake_cut_prototype(kPrototype + 2, meshes, kRegionBytes, blobs, parts));
    for (const Mesh& mesh : meshes) {
      parts.names.objects.add(mesh.material->name);
      parts.names.materials.add(mesh.material->name);
    }
    meshes = {ProbeScene::far_mesh()};
  }
  std::vector<Instance> instances;
  std::vector<EmissiveTriangle> lights;
  std::vector<LightAnchor> anchors;
  for (size_t i = 0; i < prototypes.size(); ++i) {
    const bool is_stone = i < ProbeScene::kPrototypes;
    const Transform to_world = is_stone ? place * ProbeScene::prototype_to_world(i) : place;
    instances.push_back(
        Instance::place(i + 1, kPrototype + i, prototypes[i].bounds, to_world, grid.is_wide())
            .value());
    if (is_stone) {
      parts.names.objects.add(scene.materials[i].name);
      parts.names.materials.add(scene.materials[i].name);
    }
    if (i == 0) instances.back().pose.object = name_key(scene.materials[i].name);
    for (const EmissiveTriangle& row : prototypes[i].lights) {
      const auto [light, anchor, still] = LightPlacer(instances.back())(row, grid);
      lights.push_back(light);
      anchors.push_back({light.id, anchor});
    }
  }
  const std::span stones(prototypes.data(), ProbeScene::kPrototypes);
  ProbeMotion motion(stones, place, scene.spin, grid);
  prototypes.push_back(bake_nest(
      kNest, {}, stones, kPartBytes, blobs, parts,
      ProbeMotion(stones, Transform::translate({0, 0, 1.5}), scene.spin, grid).instances));
  const ProbeMotion of_nest({&prototypes.back(), 1}, place * Transform::translate({1, 0, 0}),
                            scene.spin, grid);
  std::ranges::copy(of_nest.instances, std::back_inserter(motion.instances));
  ScenePart whole = bake_part(meshes, instances, prototypes, kRegionBytes, blobs, motion.instances);
  whole.join(std::move(parts));
  if (grid.is_wide()) whole.lights = std::move(lights);
  std::vector<RowMotion> light_motions;
  for (const AnchoredLight& row : motion.lights) {
    whole.lights.push_back(row.light);
    anchors.push_back({row.light.id, row.anchor});
    light_motions.push_back(row.motion.value());
  }
  std::ranges::sort(anchors, {}, &LightAnchor::id);
  whole.assets.push_back(prototypes[0].asset);
  for (const auto& [key, image] : scene.masks) whole.assets.push_back(bake_mask(key, image, blobs));
  for (const auto& [key, image] : scene.textures) {
    whole.assets.push_back(bake_texture(key, image, blobs));
  }
  BakedLayers layers{{"rest", "uv", "cryptomatte_asset", "cryptomatte_instance"}};
  for (const std::string& object : whole.names.objects.all())
    layers.assets.add(name_key(object), object.substr(0, 1));
  for (const auto& instance : instances) layers.instances.add(instance.id, "a copy");
  const Vec3d origin = grid.is_wide() ? -ProbeScene::kFar : Vec3d{};
  return std::make_shared<SceneIndex>(encode_index({.whole = std::move(whole),
                                                    .origin = origin,
                                                    .shots = {{"kernel probe shot", "{}"}},
                                                    .grid = grid,
                                                    .light_anchors = std::move(anchors),
                                                    .has_motion = true,
                                                    .light_motions = std::move(light_motions),
                                                    .nests_glass = true,
                                                    .layers = std::move(layers)}),
                                      "the probe's scene");
}

ProbeHashes bake_and_render(const ProbeScene& scene) {
  BlobsInMemory blobs;
  const std::shared_ptr<const SceneIndex> index = bake_probe(scene, false, blobs);
  const std::shared_ptr<const SceneIndex> wide = bake_probe(scene, true, blobs);
  ProbeHashes hashes{.blobs = hash_of(index->id().low, wide->id().low)};
  for (const TexelImage* image : {&scene.sky, &scene.ies_profile})
    blobs.put(encode_image_blob(*image));
  const auto render = [&](const std::shared_ptr<const SceneIndex>& baked, const Shot& shot) {
    const auto core = std::make_shared<const FrameCore>(
        baked, shot, [&](const BlobId& id) { return blobs.read(id); });
    const std::shared_ptr<const Bytes> table = train_small_light_cache(core, shot, blobs);
    if (table) hashes.sums = hash_bytes(*table, hashes.sums);
    const Frame frame(core, shot, table);
    hashes.ends_paths_in_a_cache |= frame.light_cache != nullptr;
    hashes.sums = hash_of(hashes.sums, hash_of_sums(frame, blobs, hashes.rays));
  };
  for (const Shot& shot : scene.shots) render(index, shot);
  for (const Shot& shot : scene.shots) {
    if (shot.light_cache != LightCacheMode::kOff) continue;
    if (&shot == &scene.shots.front() || shot.fog.density > 0 || shot.camera.near_clip > 0)
      render(wide, shot);
  }
  return hashes;
}

uint64_t kernel_probe() {
  const ProbeHashes hashes = bake_and_render(ProbeScene());
  uint64_t formats = hash_of(kProtocolVersion, FilmLayout::kFormat, RayRecord::layout(),
                             hash_of_schema(*pb::Envelope::descriptor()));
  for (const std::string_view tag : kFormatTags) formats = hash_bytes(bytes_of(tag), formats);
  return hash_of(formats, hashes.blobs, hashes.sums, hashes.rays);
}

}  // namespace ferry
