#include "support/baked_scene.h"

#include <algorithm>

namespace ferry::testing {
namespace {

void place_all(const SourceScene& source, AssetKey prototype, const Box& bounds,
               std::vector<Instance>& instances) {
  for (const Placement& placement : source.placements) {
    if (placement.prototype != prototype) continue;
    instances.push_back(
        Instance::place(placement.id, prototype, bounds, placement.to_world).value());
  }
}

}  // namespace

BakedScene::BakedScene(const SourceScene& source, const Cut& cut) {
  ScenePart whole = cut.cuts_prototypes ? bake_with_cut_prototypes(source, cut.region_size)
                                        : bake_with_whole_prototypes(source, cut.region_size);
  for (const auto& [key, image] : source.masks) {
    whole.assets.push_back(bake_mask(key, image, *this));
  }
  for (const auto& [key, image] : source.textures) {
    whole.assets.push_back(bake_texture(key, image, *this));
  }
  index_ = std::make_shared<SceneIndex>(encode_index({std::move(whole), {}, {{"default", "{}"}}}),
                                        "the test's scene");
}

ScenePart BakedScene::bake_with_whole_prototypes(const SourceScene& source, uint64_t region_size) {
  std::vector<BakedPrototype> prototypes;
  std::vector<Instance> instances;
  for (const auto& [key, meshes] : source.prototypes) {
    prototypes.push_back(bake_prototype(key, meshes, *this));
    place_all(source, key, prototypes.back().bounds, instances);
  }
  ScenePart whole = bake_part(source.meshes, instances, prototypes, region_size, *this);
  for (const BakedPrototype& prototype : prototypes) whole.assets.push_back(prototype.asset);
  return whole;
}

ScenePart BakedScene::bake_with_cut_prototypes(const SourceScene& source, uint64_t region_size) {
  ScenePart parts;
  std::vector<BakedPrototype> prototypes;
  std::vector<Instance> instances;
  for (const auto& [key, meshes] : source.prototypes) {
    prototypes.push_back(bake_cut_prototype(key, meshes, region_size, *this, parts));
    place_all(source, key, prototypes.back().bounds, instances);
  }
  ScenePart whole = bake_part(source.meshes, instances, prototypes, region_size, *this);
  whole.join(std::move(parts));
  return whole;
}

void BakedScene::read_part(const BlobId& id, uint64_t offset, std::span<uint8_t> into) const {
  std::ranges::copy(ByteView(blobs_.at(id)).subspan(offset, into.size()), into.begin());
}

BlobId BakedScene::put(ByteView blob) {
  return blobs_.try_emplace(BlobId::of(blob), blob.begin(), blob.end()).first->first;
}

}  // namespace ferry::testing
