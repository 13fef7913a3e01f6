#include "coordinator/common/logbook.h"

#include <algorithm>

#include "coordinator/config/options.h"

namespace ferry {
namespace {

constexpr size_t kMaxRefusals = 16;
constexpr Duration kRefusalMemory = 5min;

void add(double duration, pb::Durations& durations) {
  const auto bucket = static_cast<int>(std::ranges::lower_bound(Logbook::kBounds, duration) -
                                       Logbook::kBounds.begin());
  durations.set_counts(bucket, durations.counts(bucket) + 1);
  durations.set_seconds(durations.seconds() + std::max(0.0, duration));
}

}  // namespace

Logbook::Logbook(Runtime& runtime) : runtime_(runtime) {
  for (pb::Durations* durations :
       {jobs_.mutable_until_started(), jobs_.mutable_until_previewed(), jobs_.mutable_until_done()})
    durations->mutable_counts()->Resize(kBounds.size() + 1, 0);
}

void Logbook::note_job(const pb::JobRecord& before, const pb::JobRecord& after) {
  if (before.started_at() == 0 && after.started_at() != 0)
    add(after.started_at() - after.submitted_at(), *jobs_.mutable_until_started());
  if (before.previewed_at() == 0 && after.previewed_at() != 0)
    add(after.previewed_at() - after.submitted_at(), *jobs_.mutable_until_previewed());
  if (before.ending() == after.ending()) return;

  const LogField job("job", after.number());
  const LogField artist("artist", after.artist());
  const double duration = after.ended_at() - after.submitted_at();
  if (after.ending() == pb::JobRecord::DONE) {
    add(duration, *jobs_.mutable_until_done());
    jobs_.set_done(jobs_.done() + 1);
    runtime_.info("job {} of {} is done, after {:.1f} s", job, artist, duration);
  } else if (after.ending() == pb::JobRecord::CANCELLED) {
    jobs_.set_cancelled(jobs_.cancelled() + 1);
    const uint32_t successor = after.restarted_as();
    runtime_.info("job {} of {} is cancelled{}", job, artist,
                  successor == 0 ? "" : fmt::format(", and starts again as job {}", successor));
  } else {
    jobs_.set_failed(jobs_.failed() + 1);
    runtime_.warn("job {} of {} has failed: {}", job, artist, after.failure());
  }
}

void Logbook::note_refusal(const std::string& worker, const std::string& reason,
                           const std::string& address) {
  pb::RefusedWorker refusal;
  refusal.set_name(worker.size() <= kMaxNameLength ? worker : "(a name too long)");
  refusal.set_reason(reason);
  refusal.set_address(address);
  runtime_.warn("worker {} is refused: {}", LogField("worker", refusal.name()), reason);
  std::erase_if(refusals_,
                [&](const auto& entry) { return entry.second.name() == refusal.name(); });
  if (refusals_.size() == kMaxRefusals) refusals_.pop_front();
  refusals_.emplace_back(runtime_.now(), std::move(refusal));
}

pb::Logbook Logbook::pages() const {
  pb::Logbook pages = jobs_;
  for (const auto& [when, refusal] : refusals_) {
    if (runtime_.now() - when < kRefusalMemory) *pages.add_refused_workers() = refusal;
  }
  return pages;
}

}  // namespace ferry
