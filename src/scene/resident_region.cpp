#include "scene/resident_region.h"

#include <algorithm>

#include "base/error.h"
#include "scene/region_trees.h"

namespace ferry {
namespace {

bool emits(const Region& region) {
  return std::ranges::any_of(region.materials, [](const RegionMaterial& material) {
    return !is_black(material.parameters.emission);
  });
}

}  // namespace

Companion::Companion(const Asset& asset, Bytes blob, const std::string& name, Region::Settle settle)
    : key_(asset.key) {
  if (asset.kind == AssetKind::kPrototype) {
    prototype_ = std::make_unique<Region>(std::move(blob), name, settle);
    trees_ = RegionTrees::mask(*prototype_, Primitives::kCount);
  } else {
    mask_ = std::make_unique<AlphaMask>(std::move(blob), name);
  }
}

Companion::Companion(const Asset& mask, const BlobSource& blobs, PageCache& pages)
    : key_(mask.key),
      mask_(std::make_unique<AlphaMask>(PagedBlob(blobs, mask.blob, mask.bytes, pages),
                                        blobs.name_of(mask.blob))) {}

ResidentRegion::ResidentRegion(Bytes blob, std::vector<std::shared_ptr<const Companion>> companions,
                               const std::string& name, Region::Settle settle)
    : geometry_(std::move(blob), name, settle), companions_(std::move(companions)) {
  trees_ = RegionTrees::mask(geometry_);
  std::ranges::sort(companions_, {}, &Companion::key);
  for (const auto& companion : companions_) keys_.push_back(companion->key());

  bool whole = has_masks_of(geometry_);
  has_emitters_ = emits(geometry_);
  for (const auto& companion : companions_) {
    if (companion->prototype() == nullptr) continue;
    whole = whole && has_masks_of(*companion->prototype());
    has_emitters_ = has_emitters_ || emits(*companion->prototype());
  }
  for (const StoredInstance& instance : geometry_.instances) {
    const Companion* companion = find(instance.prototype);
    whole = whole && companion != nullptr && companion->prototype() != nullptr;
  }
  if (!whole) throw BadInput("{}: is damaged: it uses a prototype or mask that it lacks", name);
}

std::shared_ptr<const Companion> ResidentRegion::companion(AssetKey key) const {
  return companions_.at(std::ranges::lower_bound(keys_, key) - keys_.begin());
}

bool ResidentRegion::has_masks_of(const Region& region) const {
  return std::ranges::all_of(region.surfaces, [&](const RegionSurface& surface) {
    if (surface.cut_out == RegionSurface::kOpaque) return true;
    const AssetKey key = region.bindings[surface.cut_out].texture;
    return key == 0 || (find(key) != nullptr && find(key)->mask() != nullptr);
  });
}

}  // namespace ferry
