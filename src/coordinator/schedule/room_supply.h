#pragma once

#include "coordinator/jobs/job.h"

namespace ferry {

// The disk that one copy of a job's image may yet take.
struct ImageBytes {
  uint64_t least = 0;  // For one state of each tile.
  uint64_t most = 0;   // For two.

  static ImageBytes whole(const Job& job) {
    // A training's tiles have one copy, and go when the frame begins.
    const uint64_t training = job.paths_to_train() > 0 ? job.record().training_bytes() : 0;
    return {job.record().film_bytes(), max(2 * job.record().film_bytes(), training)};
  }
};

// A job that needs tracing, as JobRoom sees it in one review.
struct Demand {
  Job* job = nullptr;
  ImageBytes bytes;
  bool is_able = false;     // It has no obstacle.
  bool waits = false;       // That, or its only one is that its scene is yet to be fetched.
  bool lacks_disk = false;  // That is why it has no room.
  Job::Room room{};

  bool has_room() const { return room.share > 0; }
  uint32_t number() const { return job->record().number(); }
};

// The room for images on some workers' disks, if their copies are spread in one way. All amounts
// are for one copy.
class RoomSupply {
 public:
  RoomSupply(const LeaderContext& context, DiskLedger::Workers workers, Spread spread);

  uint64_t spare() const { return spare_; }
  // States are seldom as large as they are reckoned. So a job that has the disks to itself is tried
  // in less room than it may need, and before copies that have only been promised theirs.
  bool fits_alone(ImageBytes image) const { return image.least <= free_ || image.most <= utmost_; }
  // Why it would not fit beside its scene even if all went that the farm may delete by itself, or
  // an empty string.
  std::string why_too_large(ImageBytes image, const HeldScene& scene) const;

 private:
  bool has_a_store_;
  uint64_t copies_;
  uint64_t spare_ = 0;
  uint64_t free_ = 0;
  uint64_t utmost_ = 0;
  uint64_t attainable_ = 0;
  uint64_t attainable_in_all_ = 0;  // Whether or not copies can be kept apart in it.
};

}  // namespace ferry
