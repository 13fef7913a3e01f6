#pragma once

#include "bake/bake_options.h"
#include "bake/image_baker.h"
#include "bake/plan/readers.h"
#include "bake/plan/task_plan.h"

namespace ferry {

// The tasks of a source's images. A task's key needs the image's texels, so that of a new or
// changed file stays unread until the image is sent, and the file is decoded only once. Only images
// without a stamp, and those that the light table needs, are decoded before that.
class ImagePlan {
 public:
  // It adds the images' tasks to `tasks`, which must be empty, in the order of their keys.
  ImagePlan(ImageBaker& images, const BakeOptions& options, BakeBudget& budget, Readers& readers,
            std::vector<BakeTask>& tasks);

  const std::vector<AssetKey>& keys() const { return keys_; }
  // A hash of the images' common stamps, and of the texels of those that have none and are read.
  uint64_t hash() const;
  // A hash of their exact stamps.
  uint64_t hash_of_copy() const;
  // These two count only images that have a stamp.
  size_t file_count() const;
  size_t files_read() const;

  // Completes the tasks of the images that have no stamp.
  void read_unstamped();
  // The same, and also of those in `needed`.
  void read_ahead(std::span<const AssetKey> needed);
  // Completes the tasks that the cache knows.
  void learn();
  // As TaskPlan::send_images.
  void send(uint32_t share, std::span<const size_t> wanted, const TaskPlan::IsNeeded& is_needed,
            const TaskPlan::TakeChunk& take, const TaskPlan::TaskSent& sent);

 private:
  bool has_stamp(size_t task) const { return summary_keys_[task].exact != BlobId{}; }
  bool has_own_copy() const { return readers_.copy() != 0; }
  void load(std::span<const size_t> tasks,
            const std::function<void(size_t task, const TexelImage&)>& visit);
  Bytes summary_of(size_t task) const;
  void take_summary(size_t task, const Bytes& summary);
  // Returns those of the tasks that the cache has nothing for.
  std::vector<size_t> look_up(std::span<const size_t> tasks,
                              const std::function<BlobId(size_t task)>& key_of);
  void publish(size_t task);

  ImageBaker& images_;
  BakeBudget& budget_;
  Readers& readers_;
  std::vector<BakeTask>& tasks_;
  const uint64_t chunk_bytes_;
  const std::vector<AssetKey> keys_;
  std::vector<SummaryKey> summary_keys_;
  std::vector<uint32_t> shares_;
  std::vector<std::atomic<bool>> was_read_;  // For each file, however often.
};

}  // namespace ferry
