#include "coordinator/jobs/stall_watch.h"

namespace ferry {
namespace {

// A longer gap between reviews means that the leader itself was paused.
constexpr Duration kLongestGap = 1s;
// Workers that are casting rays report some at least this often.
constexpr Duration kLongestLull = 5s;
// A turn may read dozens of regions in a row, and a state then takes several calls on each keeper.
// Where most disks are slow, work that was moved would only have to make those calls again.
constexpr int kDiskCallsToGetOn = 100;
// How long a job may be in the way at first: if its turns are long, if it starves a job that is
// ahead of it, and if it only takes up room.
constexpr Duration kTimeForLongTurns = 5s;
constexpr Duration kTimeForStarving = 10s;
constexpr Duration kTimeForTakingRoom = 2 * StallWatch::kPatience;
// It then rests for this many times as long. One that only starves another is sound, and its artist
// is owed a share, so it rests for just as long.
constexpr int kRestFactor = 3;
// A whole queue may be waiting for a store that fails, so each job soon rests, and for long.
constexpr Duration kTimeInAnOutage = 5s;
constexpr Duration kRestInAnOutage = 3min;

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
  started_at_ = last_review_ = got_on_at_ = came_home_at_ = runtime_.now();
  idle_ = {};
  thread_seconds_since_ = 0;
  has_retried_since_ = false;
  effort_when_it_got_on_ = effort_;
  membership_revision_ = 0;
  relieved_.clear();
  times_relieved_.clear();
  laggards_.clear();
}

void StallWatch::review(const FilmLedger& film, Effort effort) {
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
    got_on_at_ = now;
    effort_when_it_got_on_ = effort;
  }
  thread_seconds_since_ += effort.thread_seconds - effort_.thread_seconds;
  has_retried_since_ |= effort.retried_paths > effort_.retried_paths;
  if (got_on_at_ == now || effort.paths > effort_.paths) {
    came_home_at_ = now;
    thread_seconds_since_ = 0;
    has_retried_since_ = false;
  }
  if (effort.rays > effort_.rays) cast_at_ = now;
  effort_ = effort;
  review_reliefs();
  const Duration patience = kPatience + kDiskCallsToGetOn * membership_.usual_disk_wait();
  if (idle_ >= doubled(patience, times_blamed_) && !is_only_slow(film)) blame(film);
}

// Finished pieces add up to units in the end, unless they are being traced over and over. Blame
// throws them away, so the longer they have been adding up, the longer the next one may take. On
// a crowded farm all pieces end together, and until then only their rays show that they get on.
bool StallWatch::is_only_slow(const FilmLedger& film) const {
  const double finished = effort_.paths - effort_when_it_got_on_.paths;
  const double retried = effort_.retried_paths - effort_when_it_got_on_.retried_paths;
  const double too_many = 2 * static_cast<double>(film.paths_left());
  const Duration patience = std::max<Duration>(kPatience, idle_ / 3);
  const Instant now = runtime_.now();
  if (!troubles_.empty()) return false;
  if (now - cast_at_ < kLongestLull && finished + retried < too_many) return true;
  return finished > 0 && now - came_home_at_ < patience && finished < too_many;
}

// What most workers suffer from is the job's own trouble, and would only follow its work.
bool StallWatch::relieve(WorkerNumber worker) {
  if (relieved_.contains(worker) || !are_few(troubles_.size()) || !are_few(relieved_.size() + 1))
    return false;
  relieved_[worker] = {troubles_.at(worker).what, runtime_.now()};
  ++times_relieved_[worker];
  return true;
}

// Some troubles end only because the worker has no work. So if one comes back, the worker is
// relieved again at once, and each time stays so for twice as long after the trouble has ended.
void StallWatch::review_reliefs() {
  const Instant now = runtime_.now();
  for (const auto& [worker, times] : times_relieved_) {
    const auto relief = relieved_.find(worker);
    if (relief == relieved_.end()) {
      if (troubles_.contains(worker)) relieve(worker);
    } else if (troubles_.contains(worker)) {
      relief->second.last_reported = now;
    } else if (times == 1 || now - relief->second.last_reported >= doubled(kPatience, times)) {
      relieved_.erase(relief);
    }
  }
}

void StallWatch::blame(const FilmLedger& film) {
  const bool blames_sources = times_blamed_++ % 2 == 1;
  bool relieves = false;
  for (const auto& entry : troubles_) relieves |= relieve(entry.first);
  if (relieves) return;
  const std::set<WorkerNumber> suspects = film.laggards(blames_sources);
  if (!are_few(suspects.size())) return;
  laggards_.insert(suspects.begin(), suspects.end());
  if (!are_few(laggards_.size())) laggards_ = suspects;
}

bool StallWatch::is_costly() const {
  return std::ranges::any_of(troubles_, [](const auto& entry) { return entry.second.is_costly; });
}

std::map<WorkerNumber, std::string> StallWatch::hindered() const {
  std::map<WorkerNumber, std::string> workers;
  for (const auto& [worker, relief] : relieved_) workers[worker] = relief.trouble;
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
  const Duration still = last_review_ - got_on_at_;
  if (still < kPatience && !is_stalled()) return {};
  if (!is_stalled())
    return fmt::format("it has stood still for {:.0f} s, while other jobs had the workers",
                       seconds(still));
  return fmt::format("it has got nowhere for {:.0f} s; {}", seconds(idle_), describe_troubles());
}

// Rays that take very long to come home keep their credit, and leave other jobs none. A job that
// finishes pieces gives its credit back, however long its tiles take.
bool StallWatch::starves(const StallWatch& other) const {
  constexpr double kTimesAsMuch = 4;
  const Instant now = runtime_.now();
  const bool keeps_a_thread_busy = 2 * thread_seconds_since_ > seconds(now - came_home_at_);
  return keeps_a_thread_busy && !other.has_trouble() &&
         now - other.came_home_at_ >= kTimeForStarving &&
         thread_seconds_since_ > kTimesAsMuch * other.thread_seconds_since_;
}

bool StallWatch::make_way(const std::map<uint32_t, const StallWatch*>& ahead,
                          bool others_lack_room) {
  const Instant now = runtime_.now();
  std::set<uint32_t> starved;
  for (const auto& [number, other] : ahead) {
    if (!is_costly() && starves(*other)) starved.insert(number);
  }
  Duration allowed = doubled(kTimeForTakingRoom, fruitless_starts_);
  Duration had = others_lack_room ? idle_ : Duration{};
  if (is_costly()) {
    allowed = doubled(kTimeForLongTurns, fruitless_starts_);
    had = now - started_at_;
  } else if (!starved.empty()) {
    allowed = doubled(kTimeForStarving, fruitless_starts_);
    had = now - came_home_at_;
  }
  if (had < allowed) return false;
  rests_until_ = now + (starved.empty() ? kRestFactor : 1) * allowed;
  why_it_rests_ = describe_troubles();
  rests_for_ = std::move(starved);
  if (now - got_on_at_ >= allowed) ++fruitless_starts_;
  return true;
}

void StallWatch::make_way_in_an_outage() {
  const Instant now = runtime_.now();
  if (!has_trouble() || !has_retried_since_ ||
      now - came_home_at_ < doubled(kTimeInAnOutage, outage_.rests))
    return;
  outage_.rests_until = now + doubled(kRestInAnOutage, outage_.rests++);
  outage_.absent.clear();
  for (const auto& [name, worker] : membership_.known()) {
    if (!membership_.is_up(worker)) outage_.absent.push_back(worker);
  }
  why_it_rests_ = "it may be waiting for texture pages from the store, and " + describe_troubles();
}

void StallWatch::review_outage(bool does_store_fail) {
  if (!does_store_fail) outage_ = {};
  if (runtime_.now() >= outage_.rests_until ||
      std::ranges::none_of(outage_.absent, std::bind_front(&Membership::is_up, &membership_)))
    return;
  // It does not count, or each return would let the job stay in the way for twice as long.
  --outage_.rests;
  outage_.rests_until = {};
}

void StallWatch::review_rest(std::span<const uint32_t> wanting) {
  const auto is_helped = [&](uint32_t job) {
    return rests_for_.empty() || rests_for_.contains(job);
  };
  if (is_resting() && std::ranges::none_of(wanting, is_helped)) rests_until_ = {};
}

}  // namespace ferry
