#include "coordinator/board/open_jobs.h"

#include <ranges>

namespace ferry {
namespace {

constexpr Duration kKeptOpenAfterUse = 5s;
constexpr uint64_t kMostFinishedWeight = 128 * JobLimits::kTilesOfAFrame;
constexpr uint64_t kMostRepairWeight = 32 * JobLimits::kTilesOfAFrame;
// A repair that cannot be done makes way for others after this long, and is tried again later.
constexpr Duration kRepairTime = 20s;
constexpr Duration kRepairRetry = 60s;
// In one tick the audit covers at most this many jobs, and this many tiles, which is eight 4K
// frames. Opening a job costs as much as four audits of it.
constexpr size_t kJobsPerTick = 64;
constexpr int64_t kTilesPerTick = 65'536;
constexpr int64_t kAuditsPerOpening = 4;
constexpr size_t kViewsKept = 64;

// A limit on the sum of these bounds both the number of jobs and their tiles.
uint64_t weight_of(const Job& job) {
  return max<uint64_t>(job.record().tiles(), JobLimits::kTilesOfAFrame);
}

}  // namespace

void OpenJobs::use(Job& job) {
  open(job);
  stays_[job.record().number()].last_used = context_.runtime.now();
}

void OpenJobs::make_room() {
  std::vector<Job*> closable;
  uint64_t weight = 0;
  for (const auto& [number, job] : open_) {
    if (!job->can_close() || job->needs_attention()) continue;
    closable.push_back(job);
    weight += weight_of(*job);
  }
  if (weight < kMostFinishedWeight) return;
  std::ranges::stable_sort(
      closable, {}, [&](const Job* job) { return stays_.at(job->record().number()).last_used; });
  for (auto next = closable.begin(); weight >= kMostFinishedWeight; ++next) {
    weight -= weight_of(**next);
    close(**next);
  }
}

void OpenJobs::open(Job& job) {
  const uint32_t number = job.record().number();
  if (!open_.emplace(number, &job).second) return;
  if (job.is_evicted()) list_.add(job.id());
  job.open();
  stays_[number].repair_deadline = context_.runtime.now() + kRepairTime;
  list_.set_open(number, true);
}

void OpenJobs::close(Job& job) {
  if (job.was_ever_dealt()) {
    std::erase_if(views_, [&](const auto& entry) { return entry.first == job.view(); });
    if (views_.size() == kViewsKept) views_.pop_back();
    views_.emplace_front(job.view(), job.film().patches());
  }
  job.close();
  const uint32_t number = job.record().number();
  forget(number);
  if (job.needs_attention()) retry_at_[number] = context_.runtime.now() + kRepairRetry;
  list_.set_open(number, false);
}

void OpenJobs::forget(uint32_t number) {
  open_.erase(number);
  stays_.erase(number);
  retry_at_.erase(number);
}

void OpenJobs::review() {
  tiles_left_ = kTilesPerTick / 2;
  close_some();
  tiles_left_ = max<int64_t>(tiles_left_, 0) + kTilesPerTick / 2;
  audit_some();
}

void OpenJobs::audit(Job& job) {
  if (!job.is_due_for_audit()) return;
  job.audit();
  tiles_left_ -= job.record().tiles();
  retry_at_.erase(job.record().number());
}

void OpenJobs::close_some() {
  const Instant now = context_.runtime.now();
  repairs_ = 0;
  std::vector<Job*> at_rest;
  for (const auto& [number, job] : open_) {
    Stay& stay = stays_.at(number);
    if (!job->can_close()) stay.repair_deadline = now + kRepairTime;
    if (!job->has_ended()) stay.last_used = now;
    if (job->has_ended() && job->needs_attention()) repairs_ += weight_of(*job);
    if (tiles_left_ <= 0 || !job->can_close() || now - stay.last_used < kKeptOpenAfterUse) continue;
    audit(*job);
    if (job->needs_attention() && now < stay.repair_deadline) continue;
    at_rest.push_back(job);
    tiles_left_ -= job->record().tiles();
  }
  for (Job* job : at_rest) close(*job);
}

// Counts back over the jobs that are kept. By places, transient jobs would push out all others.
uint32_t OpenJobs::find_first_accounted() const {
  const uint32_t accounted = jobs_with_accounts(membership_.known().size());
  if (all_.size() <= accounted) return 0;
  std::vector<uint32_t> places;
  for (const auto& entry : all_) places.push_back(entry.second.place());
  const auto first = places.end() - accounted;
  std::ranges::nth_element(places, first);
  return *first;
}

void OpenJobs::audit_some() {
  auto next = all_.lower_bound(cursor_);
  for (size_t seen = 0; seen < min(kJobsPerTick, all_.size()) && tiles_left_ > 0; ++seen) {
    if (next == all_.begin()) {
      next = all_.end();
      first_accounted_ = find_first_accounted();
    }
    auto& [number, job] = *--next;
    cursor_ = number;
    if (job.is_open()) continue;
    if (job.place() < first_accounted_) job.summarize_accounts();
    audit(job);
    if (!job.needs_attention() || repairs_ >= (job.is_urgent() ? 3 : 1) * kMostRepairWeight)
      continue;
    const auto retry = retry_at_.find(number);
    if (retry != retry_at_.end() && context_.runtime.now() < retry->second) continue;
    open(job);
    repairs_ += weight_of(job);
    tiles_left_ -= kAuditsPerOpening * job.record().tiles();
  }
}

const Patches* OpenJobs::patches_for(const std::string& view) const {
  const Job* newest = nullptr;
  for (const auto& [number, job] : open_) {
    if (!job->was_ever_dealt() || job->view() != view) continue;
    if (newest == nullptr || job->place() > newest->place()) newest = job;
  }
  if (newest != nullptr) return &newest->film().patches();
  const auto found = std::ranges::find(views_, view, [](const auto& entry) { return entry.first; });
  return found == views_.end() ? nullptr : &found->second;
}

}  // namespace ferry
