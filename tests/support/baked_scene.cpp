#include "support/baked_scene.h"

#include <algorithm>

namespace ferry::testing {
namespace {

std::vector<Instance> place_all(std::span<const Placement> placements,
                                std::span<const BakedPrototype> prototypes) {
  std::vector<Instance> instances;
  for (const BakedPrototype& prototype : prototypes) {
    for (const auto& [id, key, to_world] : placements) {
      if (key == prototype.asset.key)
        instances.push_back(Instance::place(id, key, prototype.bounds, to_world).value());
    }
  }
  return instances;
}

}  // namespace

BakedScene::BakedScene(const SourceScene& source, const Cut& cut) {
  ScenePart whole = bake_geometry(source, cut);
  for (const auto& [key, image] : source.masks) {
    whole.assets.push_back(bake_mask(key, image, *this));
  }
  for (const auto& [key, image] : source.textures) {
    whole.assets.push_back(bake_texture(key, image, *this));
  }
  index_ = std::make_shared<SceneIndex>(encode_index({std::move(whole), {}, {{"default", "{}"}}}),
                                        "the test's scene");
}

ScenePart BakedScene::bake_geometry(const SourceScene& source, const Cut& cut) {
  ScenePart parts;
  std::vector<BakedPrototype> prototypes;
  for (const auto& [key, meshes] : source.prototypes) {
    if (cut.cuts_prototypes) {
      prototypes.push_back(bake_cut_prototype(key, meshes, cut.region_size, *this, parts));
    } else {
      parts.assets.push_back(prototypes.emplace_back(bake_prototype(key, meshes, *this)).asset);
    }
  }
  for (const auto& [key, members] : source.nests) {
    prototypes.push_back(
        bake_nest(key, place_all(members, prototypes), prototypes, cut.region_size, *this, parts));
  }
  ScenePart whole = bake_part(source.meshes, place_all(source.placements, prototypes), prototypes,
                              cut.region_size, *this);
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
