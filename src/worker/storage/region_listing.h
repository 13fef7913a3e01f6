#pragma once

#include "scene/scene_index.h"
#include "store/blob_store.h"

namespace ferry {

struct SizedBlob {
  BlobId id;
  uint64_t bytes;
  bool is_texture = false;

  bool operator==(const SizedBlob&) const = default;
};

// What a holder of a region stores: the region, its companions, and the other assets whose home it
// is.
struct RegionBlobs {
  uint32_t region;
  std::vector<SizedBlob> blobs;

  bool operator==(const RegionBlobs&) const = default;
};

// Throws BadInput if the scene lacks one of the regions.
std::vector<RegionBlobs> list_blobs(const SceneIndex& index, std::span<const uint32_t> regions);

// The same from an index on disk, which may be far larger than the memory that running frames
// leave. So it is read in small blocks, and only what concerns these regions is kept. A damaged
// copy is put in doubt, and an Error is thrown.
std::vector<RegionBlobs> list_blobs(const BlobStore& blobs, const BlobId& index,
                                    std::span<const uint32_t> regions);

}  // namespace ferry
