#pragma once

#include "coordinator/jobs/job.h"
#include "coordinator/schedule/image_bytes.h"

namespace ferry {

// All that an open job may write, as if it had written nothing of its present stage. A light cache
// that is lost is trained again.
ImageBytes whole_bytes_of(const Job& job);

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

  uint64_t copies() const { return copies_; }
  uint64_t spare() const { return spare_; }
  // States are seldom as large as they are reckoned. So a job that has the disks to itself is tried
  // in less room than it may need, and before copies that have only been promised theirs.
  bool fits_alone(ImageBytes image) const {
    return image.least(copies_) <= free_ || image.most(copies_) <= utmost_;
  }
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
