#include "coordinator/drain/last_copy_search.h"

namespace ferry {
namespace {

constexpr size_t kMostImageListings = 16;

}  // namespace

void LastCopySearch::review() {
  std::vector<BlobId> unseen = blobs_.take_unseen();
  if (!unseen.empty() && !store_search_.is_busy()) store_search_.look_for(std::move(unseen));

  std::erase_if(listings_, [](const auto& entry) { return entry.second.is_listed(); });
  for (; !unlisted_.empty() && listings_.size() < kMostImageListings; unlisted_.pop_back()) {
    const auto job = board_.jobs().find(unlisted_.back());
    if (job != board_.jobs().end()) list(job->second);
  }

  const Instant now = context_.runtime.now();
  if (!membership_.has_notices() || (!store_search_.is_busy() && listings_.empty()))
    last_in_time_ = now;
  context_.store.is_too_slow_for_notices = now - last_in_time_ >= kLeastSilence;
}

void LastCopySearch::choose_images(std::span<const WorkerNumber> departing) {
  unlisted_.clear();
  if (departing.empty() || !context_.store.exists()) return;
  for (const auto& [number, job] : board_.jobs()) {
    if (std::ranges::any_of(departing,
                            std::bind_front(&KeptImage::needs_listing_for, &job.image())))
      unlisted_.push_back(number);
  }
}

// A StoredImage lists its packs when it is made, and tells the catalog what it has found.
void LastCopySearch::list(Job& job) {
  if (StoredImage* open = job.image().in_store()) return open->list_again();
  const pb::JobRecord& record = job.record();
  listings_.try_emplace(record.number(), context_, job.id(), record.tiles(), true, [] {});
}

}  // namespace ferry
