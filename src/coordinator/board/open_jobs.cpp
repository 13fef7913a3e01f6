#include "coordinator/board/open_jobs.h"

#include <ranges>

namespace ferry {
namespace {

constexpr Duration kKeptOpenAfterUse = 5s;
constexpr uint64_t kMostFinishedWeight = 128 * JobLimits::kTilesOfAFrame;
constexpr uint64_t kMostErrandWeight = 32 * JobLimits::kTilesOfAFrame;
// A handover has a deadline, so it has enough images open to keep the disks busy between
// heartbeats, however small they are.
constexpr uint64_t kMostHandoverWeight = 96 * JobLimits::kTilesOfAFrame;
constexpr uint64_t kMostHandovers = 512;
// A repair that cannot be done makes way for others after this long, and is tried again later.
constexpr Duration kRepairTime = 20s;
constexpr Duration kRepairRetry = 60s;
// In one tick the audit covers at most this many jobs, and this many tiles, which is eight 4K
// frames. Opening a job costs as much as four audits of it.
constexpr size_t kJobsPerTick = 64;
constexpr size_t kJobsPerTickForALeaver = 512;  // It may go only after a whole round.
constexpr int64_t kTilesPerTick = 65'536;
constexpr int64_t kAuditsPerOpening = 4;
constexpr size_t kViewsKept = 64;

// A limit on the sum of these bounds both the number of jobs and their tiles.
uint64_t weight_of(const Job& job) {
  return max<uint64_t>(job.record().tiles(), JobLimits::kTilesOfAFrame);
}

uint64_t weight_of(const Job& job, KeptImage::Errand errand) {
  if (errand != KeptImage::Errand::kHandover) return weight_of(job);
  return max<uint64_t>(job.record().tiles(), kMostHandoverWeight / kMostHandovers);
}

bool is_in_line(const Job& job) { return job.needs_tracing() && job.obstacle().empty(); }

}  // namespace

void OpenJobs::use(Job& job) {
  open(job);
  stays_[job.record().number()].last_used = context_.runtime.now();
}

void OpenJobs::make_room() {
  std::vector<Job*> closable;
  uint64_t weight = 0;
  for (const auto& [number, job] : open_) {
    if (!job->can_close() || job->image().errand() || is_in_line(*job)) continue;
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
  job.open();
  stays_[number] = {};
  listed_at_.reset();
  list_.set_open(number, true);
}

void OpenJobs::close(Job& job) {
  if (job.frame().was_ever_dealt()) {
    std::erase_if(views_, [&](const auto& entry) { return entry.first == job.frame().view(); });
    if (views_.size() == kViewsKept) views_.pop_back();
    views_.emplace_front(job.frame().view(), job.film().patches());
  }
  job.close();
  const uint32_t number = job.record().number();
  const std::optional<Errand> errand = stays_.at(number).errand;
  forget(number);
  if (errand && errand == job.image().errand() && errand != Errand::kHandover)
    retry_at_[number] = context_.runtime.now() + kRepairRetry;
  list_.set_open(number, false);
}

void OpenJobs::forget(uint32_t number) {
  open_.erase(number);
  listed_at_.reset();
  stays_.erase(number);
  retry_at_.erase(number);
}

// Workers delete the tiles of any job that is not listed.
void OpenJobs::evict(Job& job) {
  if (job.is_open()) close(job);
  job.image().evict();
  list_.remove(job.id());
}

void OpenJobs::review() {
  tiles_left_ = kTilesPerTick / 2;
  close_some();
  tiles_left_ = max<int64_t>(tiles_left_, 0) + kTilesPerTick / 2;
  audit_some();
}

void OpenJobs::audit(Job& job) {
  if (!job.image().is_due_for_audit()) return;
  job.image().audit();
  tiles_left_ -= job.record().tiles();
  retry_at_.erase(job.record().number());
}

bool OpenJobs::has_a_place_for(Errand errand) const {
  const auto taken = weights_.find(errand);
  return taken == weights_.end() ||
         taken->second < (errand == Errand::kHandover ? kMostHandoverWeight : kMostErrandWeight);
}

void OpenJobs::give_a_place(const Job& job, Errand errand) {
  Stay& stay = stays_.at(job.record().number());
  stay.errand = errand;
  stay.repair_deadline = context_.runtime.now() + kRepairTime;
  weights_[errand] += weight_of(job, errand);
}

// A job that has done one errand goes on to the next only if that has a place for it.
bool OpenJobs::stays_open(const Job& job) {
  const std::optional<Errand> errand = job.image().errand();
  if (!errand) return is_in_line(job);
  const Stay& stay = stays_.at(job.record().number());
  if (errand != stay.errand && has_a_place_for(*errand)) give_a_place(job, *errand);
  return errand == stay.errand &&
         (context_.runtime.now() < stay.repair_deadline || is_in_line(job));
}

void OpenJobs::close_some() {
  const Instant now = context_.runtime.now();
  weights_.clear();
  for (const auto& [number, job] : open_) {
    if (job->has_ended() && job->is_tracing()) {
      give_a_place(*job, Errand::kRetrace);
    } else if (const std::optional<Errand> errand = stays_.at(number).errand) {
      weights_[*errand] += weight_of(*job, *errand);
    }
  }
  std::vector<Job*> at_rest;
  for (const auto& [number, job] : open_) {
    Stay& stay = stays_.at(number);
    if (!job->has_ended()) stay.last_used = now;
    if (now - stay.last_used < kKeptOpenAfterUse) {
      stay.errand.reset();  // It is open anyway, and may be for long.
      continue;
    }
    if (tiles_left_ <= 0 || !job->can_close()) continue;
    audit(*job);
    if (stays_open(*job)) continue;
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
  const size_t most = membership_.leaving().empty() ? kJobsPerTick : kJobsPerTickForALeaver;
  for (size_t seen = 0; seen < min(most, all_.size()) && tiles_left_ > 0; ++seen) {
    if (next == all_.begin()) {
      next = all_.end();
      first_accounted_ = find_first_accounted();
    }
    auto& [number, job] = *--next;
    cursor_ = number;
    if (job.is_open()) continue;
    if (job.place() < first_accounted_) job.accounts().summarize();
    audit(job);
    const std::optional<Errand> errand = job.image().errand();
    if (!errand || !has_a_place_for(*errand)) continue;
    const auto retry = retry_at_.find(number);
    if (retry != retry_at_.end() && context_.runtime.now() < retry->second) continue;
    open(job);
    give_a_place(job, *errand);
    tiles_left_ -= kAuditsPerOpening * job.record().tiles();
  }
}

void OpenJobs::add_to_plan(WorkerNumber worker, uint64_t since, pb::Plan& plan) const {
  if (listed_at_ != context_.plan.revision()) {
    listed_at_ = context_.plan.revision();
    revisions_.clear();
    for (const auto& [number, job] : open_) revisions_.emplace_back(job->plan_revision(), job);
  }
  for (const auto& [revision, job] : revisions_) {
    if (revision > since) job->add_to_plan(worker, since, plan);
  }
}

const Patches* OpenJobs::patches_for(const std::string& view) const {
  const Job* newest = nullptr;
  for (const auto& [number, job] : open_) {
    if (!job->frame().was_ever_dealt() || job->frame().view() != view) continue;
    if (newest == nullptr || job->place() > newest->place()) newest = job;
  }
  if (newest != nullptr) return &newest->film().patches();
  const auto found = std::ranges::find(views_, view, [](const auto& entry) { return entry.first; });
  return found == views_.end() ? nullptr : &found->second;
}

}  // namespace ferry
