#include "scene/body_id.h"

#include <utility>

#include "base/formats.h"

namespace ferry {

// It binds every section, so that a new one stops the build.
BlobId body_id(const SceneIndex& scene) {
  const auto& [regions, assets, companions, lights, map, names, origin, bounds, grid, counts, shots,
               hull, light_anchors, allowed, has_motion, light_motions, lasting_hull, nests_glass,
               layers] = scene.sections();
  BlobHasher hasher;
  const auto add = [&]<typename T>(std::span<const T> section) {
    hasher.add(bytes_of(BlobId::of(bytes_of(section)).hex()));
  };
  const auto add_all = [&](const auto&... section) { (add(section), ...); };
  const auto one = [](const auto& value) { return std::span(&value, 1); };

  // The shots' images lie among the other assets, and so change the numbers of those.
  std::vector<SceneIndex::AssetRecord> others;
  for (const SceneIndex::AssetRecord& record : assets) {
    if (record.asset.kind != AssetKind::kShotImage) others.push_back(record);
  }
  std::vector<AssetKey> keys;
  for (const uint32_t companion : companions) keys.push_back(assets[companion].asset.key);
  SectionWriter listed(kIndexTag);
  names.materials.write(listed);
  names.objects.write(listed);
  const Bytes all_names = std::move(listed).finish();

  add_all(regions, std::span(std::as_const(others)), std::span(std::as_const(keys)), lights,
          map.trees, map.nodes, map.items, ByteView(all_names), one(origin), one(bounds), one(grid),
          one(counts), hull, light_anchors, allowed, has_motion, light_motions, lasting_hull,
          nests_glass, layers.source_text, layers.assets, layers.instances);
  return hasher.id();
}

}  // namespace ferry
