#pragma once

#include <memory>

#include "base/sorted.h"
#include "scene/alpha_mask.h"
#include "scene/region.h"
#include "scene/scene_part.h"

namespace ferry {

// A prototype or a mask that is ready for rays, shared by the regions that use it.
class Companion {
 public:
  // Throws BadInput with `name` if the blob is not what the asset says.
  Companion(const Asset& asset, Bytes blob, const std::string& name,
            Region::Settle settle = Region::leave_in_place);
  Companion(const Asset& mask, const BlobSource& blobs, PageCache& pages);

  // The memory that one takes on a worker that has it on disk.
  static uint64_t served_bytes(const Asset& asset) {
    return asset.is_paged_mask() ? PagedBlob::resident_bytes(asset.bytes) : asset.bytes;
  }

  AssetKey key() const { return key_; }
  const Region* prototype() const { return prototype_.get(); }
  // As RegionTrees::mask. A whole prototype has no instances.
  uint32_t trees() const { return trees_; }
  const AlphaMask* mask() const { return mask_.get(); }

  ByteView blob() const { return prototype_ ? prototype_->blob() : mask_->blob(); }

 private:
  AssetKey key_;
  uint32_t trees_ = 0;
  std::unique_ptr<const Region> prototype_;
  std::unique_ptr<const AlphaMask> mask_;
};

// A region with everything that tracing it needs, so that no ray is stopped inside it.
class ResidentRegion {
 public:
  // Throws BadInput with `name` if the region needs a companion that is not given.
  ResidentRegion(Bytes blob, std::vector<std::shared_ptr<const Companion>> companions,
                 const std::string& name, Region::Settle settle = Region::leave_in_place);

  const Region& geometry() const { return geometry_; }
  uint32_t trees() const { return trees_; }  // As RegionTrees::mask.
  // Whether any material emits as it was baked, here or in a prototype.
  bool has_emitters() const { return has_emitters_; }
  // Null unless it is one of this region's companions.
  const Companion* find(AssetKey key) const {
    const AssetKey* found = find_sorted<AssetKey>(keys_, key);
    return found != nullptr ? companions_[found - keys_.data()].get() : nullptr;
  }
  const Region& prototype(AssetKey key) const { return *find(key)->prototype(); }
  const AlphaMask& mask(AssetKey key) const { return *find(key)->mask(); }

  // The key must be that of one of this region's companions.
  std::shared_ptr<const Companion> companion(AssetKey key) const;

 private:
  bool has_masks_of(const Region& region) const;

  uint32_t trees_ = 0;
  bool has_emitters_ = false;
  Region geometry_;
  std::vector<std::shared_ptr<const Companion>> companions_;  // In the order of their keys.
  std::vector<AssetKey> keys_;
};

}  // namespace ferry
