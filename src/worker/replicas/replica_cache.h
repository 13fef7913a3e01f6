#pragma once

#include <map>

#include "worker/scene/loaded_scene.h"

namespace ferry {

// The replicas that a worker has or is fetching, and what they take. A prototype or mask is counted
// once however many of them use it, and is no copy if the worker serves a region that uses it.
class ReplicaCache {
 public:
  explicit ReplicaCache(const SceneIndex& scene);

  // For each region, whether this worker serves it.
  void set_served(const std::vector<bool>& served);
  bool is_served(uint32_t region) const { return served_[region]; }
  // Of the served regions and their companions.
  uint64_t served_bytes() const { return served_bytes_; }
  // The assets that both a replica and a served region use.
  std::vector<uint32_t> native_companions() const;
  // The replicas that have come of regions that it now serves.
  std::vector<uint32_t> needless() const;

  // It is served, or its replica has come.
  bool is_at_hand(uint32_t region) const;

  void reserve(uint32_t region);
  void fill(uint32_t region, std::shared_ptr<const ResidentRegion> replica);
  void drop(uint32_t region);

  const SceneIndex& scene() const { return scene_; }
  const Replicas& replicas() const { return replicas_; }
  ReplicaSize size() const { return size_; }
  // Without its companions.
  ReplicaSize bare_size_of(uint32_t region) const;
  // What reserving the region would add.
  ReplicaSize size_of(uint32_t region) const;
  // Null unless a replica that has come uses it.
  std::shared_ptr<const Companion> companion(uint32_t asset) const;
  // Of a replica or a companion that has come.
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
  std::map<BlobId, ByteView> blobs_;  // Into the replicas and companions that have come.
  ReplicaSize size_;
};

}  // namespace ferry
