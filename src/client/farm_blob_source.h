#pragma once

#include <mutex>
#include <unordered_map>

#include "client/farm_client.h"
#include "scene/blobs.h"
#include "scene/scene_index.h"

namespace ferry {

// Reads a scene's blobs from the farm's workers, through the gateways, and for a job also its shot
// and the images that the shot names. It keeps only the scene's index. Each read blocks, so it
// takes many threads to keep many reads in flight.
class FarmBlobSource final : public BlobSource {
 public:
  // Both download the index. `job` is the answer about that one job.
  FarmBlobSource(FarmClient& farm, const pb::BlobRef& index);
  FarmBlobSource(FarmClient& farm, const pb::JobInfo& job);
  // Reads a blob that is not stored with a region, such as an index.
  static Bytes read_one(FarmClient& farm, const pb::BlobRef& blob);

  const std::shared_ptr<const SceneIndex>& index() const { return index_; }
  uint64_t bytes_read() const { return bytes_read_; }

  // These throw RefusedForNow if no worker gives the blob for several seconds, and from then on
  // throw it at once. After a damaged copy
  // they try another.
  Bytes read(const BlobId& id) const override;
  // Of a texture, only a whole page.
  void read_part(const BlobId& id, uint64_t offset, std::span<uint8_t> into) const override;
  void reject_copy(const BlobId& id) const override;
  std::string name_of(const BlobId& id) const override { return "blob " + id.hex(); }

 private:
  struct Location {
    uint64_t bytes;
    std::optional<uint32_t> region;       // That it is stored with.
    std::optional<uint64_t> fingerprint;  // Of a texture.
  };

  explicit FarmBlobSource(FarmClient& farm) : farm_(farm) {}
  void add(const pb::BlobRef& blob);
  const Location& location_of(const BlobId& id) const;
  pb::ApiResponse insist(const pb::ApiRequest& request, const BlobId& id) const;
  void download(const BlobId& id, uint32_t copy, uint64_t offset, std::span<uint8_t> into) const;

  FarmClient& farm_;
  const std::string scene_;
  std::unordered_map<BlobId, Location> locations_;
  mutable std::atomic<uint64_t> bytes_read_ = 0;
  mutable std::mutex mutex_;
  mutable std::unordered_map<BlobId, uint32_t> rejections_;
  mutable std::exception_ptr given_up_;
  std::shared_ptr<const SceneIndex> index_;
};

}  // namespace ferry
