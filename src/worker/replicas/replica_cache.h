#pragma once

#include <map>

#include "worker/scene/loaded_scene.h"

namespace ferry {

// The replicas that a worker has or is fetching, and the memory that they take. A region's
// companions are the prototypes and masks that must be loaded with it. A companion is counted once
// however many replicas use it, and is not counted as copied if a served region uses it too.
class ReplicaCache {
 public:
  explicit ReplicaCache(const SceneIndex& scene);

  // For each region, whether this worker serves it.
  void set_served(const std::vector<bool>& served);
  bool is_served(uint32_t region) const { return served_[region]; }
  // The size of the served regions and their companions.
  uint64_t served_bytes() const { return served_bytes_; }
  // The assets that both a replica and a served region use.
  std::vector<uint32_t> native_companions() const;
  // Returns the replicas of regions that this worker has since become the server of.
  std::vector<uint32_t> needless() const;

  // Whether this worker serves the region, or its replica has arrived.
  bool is_at_hand(uint32_t region) const;

  void reserve(uint32_t region);
  void fill(uint32_t region, std::shared_ptr<const ResidentRegion> replica);
  void drop(uint32_t region);

  const SceneIndex& scene() const { return scene_; }
  const Replicas& replicas() const { return replicas_; }
  ReplicaSize size() const { return size_; }
  // The size of the region without its companions.
  ReplicaSize bare_size_of(uint32_t region) const;
  // How much `size` would grow if the region were reserved.
  ReplicaSize size_of(uint32_t region) const;
  // Returns null unless a replica that has arrived uses the asset.
  std::shared_ptr<const Companion> companion(uint32_t asset) const;
  // Finds the blob of a replica or companion that has arrived.
  std::optional<ByteView> find_blob(const BlobId& id) const;

 private:
  struct Shared {
    uint32_t users = 0;
    std::shared_ptr<const Companion> companion;
  };

  ReplicaSize size_of_companion(uint32_t asset) const;

  const SceneIndex& scene_;
  std::vector<bool> served_;
  std::vector<bool> native_;  // The assets that served regions use.
  uint64_t served_bytes_ = 0;
  Replicas replicas_;
  std::map<uint32_t, Shared> companions_;
  std::map<BlobId, ByteView> blobs_;  // Views of the replicas and companions that have arrived.
  ReplicaSize size_;
};

}  // namespace ferry
