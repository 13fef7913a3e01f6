#include "coordinator/scenes/common_copies.h"

namespace ferry {

void CommonCopies::set_blobs(const pb::SceneRecord& record) {
  sizes_ = {{blob_id(record.index()), record.index().bytes()}};
  for (const pb::BlobRef& image : record.images()) sizes_[blob_id(image)] = image.bytes();
  bytes_ = 0;
  for (const auto& [id, bytes] : sizes_) bytes_ += bytes;
  for (Entry& one : entries_) one.lacking = bytes_;
}

CommonCopies::Entry& CommonCopies::entry(WorkerNumber worker) {
  if (worker >= entries_.size()) entries_.resize(worker + 1, {.lacking = bytes_});
  return entries_[worker];
}

void CommonCopies::promise_room(WorkerNumber worker) {
  room_.clear(worker);
  if (entries_[worker].is_promised())
    room_.add(worker, static_cast<int64_t>(entries_[worker].lacking));
}

void CommonCopies::hear(WorkerNumber worker, bool has_them) {
  Entry& own = entry(worker);
  if (own.has_reported && has_them == (own.lacking == 0)) return;
  own = {has_them ? 0 : bytes_, 0, true, own.holds_regions};
  if (!has_them) next_review_ = {};
  promise_room(worker);
}

void CommonCopies::forget_worker(WorkerNumber worker) {
  Entry& own = entry(worker);
  own = {.lacking = bytes_, .holds_regions = own.holds_regions};
  promise_room(worker);
}

void CommonCopies::set_holder(WorkerNumber worker, bool holds_regions) {
  if (entry(worker).holds_regions == holds_regions) return;
  entries_[worker].holds_regions = holds_regions;
  promise_room(worker);
}

void CommonCopies::forget_holders() {
  for (size_t worker = 0; worker < entries_.size(); ++worker)
    set_holder(static_cast<WorkerNumber>(worker), false);
}

size_t CommonCopies::review(const BlobDirectory& directory, Need need) {
  const Instant now = context_.runtime.now();
  if (next_review_ == Instant::max() ||
      (now < next_review_ && membership_revision_ == membership_.revision()))
    return 0;
  membership_revision_ = membership_.revision();
  next_review_ = Instant::max();
  for (size_t place = 0; place < entries_.size(); ++place) {
    const auto worker = static_cast<WorkerNumber>(place);
    Entry& own = entries_[worker];
    if (!own.has_reported || own.lacking == 0) continue;
    next_review_ = now + kLeastSilence;
    if (!membership_.can_write(worker)) continue;
    // Scenes may share their images. Only the worker's report says that it lacks nothing.
    own.lacking = 1;
    for (const auto& [id, bytes] : sizes_)
      own.lacking += directory.has_copy(id, worker) ? 0 : bytes;
    if (!own.is_promised() && context_.disks.fits(worker, own.lacking, need))
      own.given_at = context_.plan.stamp();
    promise_room(worker);
  }
  return entries_.size();
}

uint64_t CommonCopies::unpromised_bytes(WorkerNumber worker) const {
  if (worker >= entries_.size()) return bytes_;
  return entries_[worker].is_promised() ? 0 : entries_[worker].lacking;
}

}  // namespace ferry
