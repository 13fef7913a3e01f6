#include "coordinator/schedule/room_supply.h"

namespace ferry {

ImageBytes whole_bytes_of(const Job& job) {
  ImageBytes bytes = ImageBytes::of(job.intended());
  bytes.training = job.paths_to_train() > 0 ? job.record().training_bytes() : 0;
  return bytes;
}

RoomSupply::RoomSupply(const LeaderContext& context, DiskLedger::Workers workers, Spread spread)
    : has_a_store_(context.store.exists()),
      copies_(clamp<uint64_t>(workers.size(), 1, spread.copies)) {
  using Measure = DiskLedger::Measure;
  const auto room = [&](Measure measure) {
    return context.disks.room_for_jobs(workers, spread, measure) / copies_;
  };
  const Measure emptied = has_a_store_ ? Measure::kWithoutData : Measure::kWithoutImages;
  spare_ = room(Measure::kSpare);
  free_ = room(Measure::kFree);
  utmost_ = room(Measure::kUtmost);
  attainable_ = room(emptied);
  attainable_in_all_ = context.disks.room_for_jobs(workers, {1}, emptied);
}

std::string RoomSupply::why_too_large(ImageBytes image, const HeldScene& scene) const {
  if (scene.is_whole() && fits_alone(image)) return {};
  // Only the room for a second state may come out of the reserve.
  uint64_t needed = copies_ * min(image.most(copies_), image.least(copies_) + utmost_ - free_);
  uint64_t room = copies_ * attainable_;
  if (needed <= room && has_a_store_) {
    needed += scene.record().geometry_bytes();
    room = attainable_in_all_;
  }
  if (needed <= room) return {};
  return fmt::format(
      "it needs {} of disk, and the workers that are up can make room for {}; add workers, or free "
      "some space",
      format_size(needed), format_size(room));
}

}  // namespace ferry
