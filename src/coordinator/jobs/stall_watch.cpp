#include "coordinator/jobs/stall_watch.h"

namespace ferry {
namespace {

// A longer gap between reviews means that the leader itself was paused.
constexpr Duration kLongestGap = 1s;
// How long a job may be in the way at first, if it is costly, and if it is only stalled.
constexpr Duration kTimeForACostlyJob = 5s;
constexpr Duration kTimeForAStalledJob = 2 * StallWatch::kPatience;
// It then rests for this many times as long.
constexpr int kRestFactor = 3;

Duration doubled(Duration first, uint32_t times) { return first * (1 << min(times, 20U)); }

}  // namespace

void StallWatch::hear(WorkerNumber worker, const pb::JobReport& report) {
  if (report.trouble().empty()) {
    troubles_.erase(worker);
  } else {
    troubles_[worker] = {fmt::format("{:.300}", report.trouble()), report.lacks_room(),
                         report.is_costly()};
  }
}

void StallWatch::reset() {
  started_at_ = last_review_ = runtime_.now();
  idle_ = {};
  has_got_on_ = false;
  membership_revision_ = 0;
  relieved_.clear();
  laggards_.clear();
}

void StallWatch::review(const FilmLedger& film) {
  const Instant now = runtime_.now();
  if (!is_excused_) idle_ += std::min(now - last_review_, kLongestGap);
  last_review_ = now;
  std::erase_if(troubles_, [&](const auto& entry) { return !membership_.is_up(entry.first); });
  // Tiles that were lost with a worker are traced again below their recorded counts.
  if (membership_revision_ != membership_.revision()) {
    if (membership_revision_ == 0) progress_ = film.progress();
    membership_revision_ = membership_.revision();
    fewest_paths_left_ = film.paths_left();
  }
  if (film.progress() > progress_ || film.paths_left() < fewest_paths_left_) {
    progress_ = film.progress();
    fewest_paths_left_ = min(fewest_paths_left_, film.paths_left());
    idle_ = {};
    has_got_on_ = true;
  }
  if (idle_ >= doubled(kPatience, times_blamed_)) blame(film);
}

// What most workers suffer from is the job's own trouble, and would only follow its work.
void StallWatch::blame(const FilmLedger& film) {
  const auto are_few = [&](size_t workers) { return 2 * workers <= membership_.up().size(); };
  const bool blames_sources = times_blamed_++ % 2 == 1;
  const size_t before = relieved_.size();
  if (are_few(troubles_.size())) {
    for (const auto& [worker, trouble] : troubles_) relieved_[worker] = trouble.what;
  }
  if (relieved_.size() > before) return;
  const std::set<WorkerNumber> suspects = film.laggards(blames_sources);
  if (!are_few(suspects.size())) return;
  laggards_.insert(suspects.begin(), suspects.end());
  if (!are_few(laggards_.size())) laggards_ = suspects;
}

bool StallWatch::is_costly() const {
  return std::ranges::any_of(troubles_, [](const auto& entry) { return entry.second.is_costly; });
}

std::map<WorkerNumber, std::string> StallWatch::hindered() const {
  std::map<WorkerNumber, std::string> workers = relieved_;
  for (const auto& [worker, trouble] : troubles_) {
    if (trouble.lacks_room) workers[worker] = trouble.what;
  }
  return workers;
}

std::set<WorkerNumber> StallWatch::shunned() const {
  std::set<WorkerNumber> workers = laggards_;
  for (const auto& entry : hindered()) workers.insert(entry.first);
  return workers;
}

std::string StallWatch::describe_troubles() const {
  if (troubles_.empty()) return "no worker reports any trouble, so it may only be slow";
  const auto& [worker, trouble] = *std::ranges::max_element(
      troubles_, {}, [](const auto& entry) { return entry.second.is_costly; });
  return fmt::format("on {}, {} ({} of {} workers report trouble)",
                     membership_[worker].record.name(), trouble.what, troubles_.size(),
                     membership_.up().size());
}

std::string StallWatch::reason() const {
  if (is_resting()) return "it makes way for other jobs for a while; " + why_it_rests_;
  if (!is_stalled()) return {};
  return fmt::format("it has got nowhere for {:.0f} s; {}", seconds(idle_), describe_troubles());
}

bool StallWatch::is_in_the_way(bool others_lack_room) const {
  if (is_costly())
    return runtime_.now() - started_at_ >= doubled(kTimeForACostlyJob, fruitless_starts_);
  return others_lack_room && idle_ >= doubled(kTimeForAStalledJob, fruitless_starts_);
}

void StallWatch::rest() {
  const Duration had =
      doubled(is_costly() ? kTimeForACostlyJob : kTimeForAStalledJob, fruitless_starts_);
  rests_until_ = runtime_.now() + kRestFactor * had;
  why_it_rests_ = describe_troubles();
  if (!has_got_on_ || is_stalled()) ++fruitless_starts_;
}

}  // namespace ferry
