#include "coordinator/schedule/scheduler.h"

#include "coordinator/schedule/job_fit.h"
#include "protocol/stages.h"
#include "shading/shot/shot_json.h"

namespace ferry {
namespace {

constexpr size_t kMaxTracedJobs = 16;
constexpr size_t kViewsWithCosts = 64;
constexpr double kMostPathsOfADraft = 1 << 24;  // About 500 pilots.
// To stop a job wastes work in hand, so another must deserve its room by this much more.
constexpr double kClearlyAhead = FairShare::kHorizon / 3;
// A job that has had less than this of each thread's time can be stopped at little loss.
constexpr double kSlightSeconds = 0.1;
// A second or two of the farm's work.
constexpr double kSmallJobPathsPerThread = 250'000;

// The prior for a path's cost. A job starts from its scene's cost, and a scene from this one. The
// prior weighs as much as kTellingPaths measured paths for each thread.
constexpr double kUsualSecondsAPath = 10e-6;
constexpr double kTellingPaths = 4096;
constexpr double kUtilisationMemorySeconds = 10;
// The time to load a job, or to sync and record its last tiles.
constexpr double kOverheadSeconds = 0.2;
constexpr double kLeastUtilisation = 0.05;

double seconds_a_path(Effort effort, double expected, double threads) {
  const double weight = kTellingPaths * threads;
  return (effort.thread_seconds + weight * expected) / (effort.paths + weight);
}

void hold_back(Job& job, std::string why) {
  job.set_tracing(false, std::move(why));
  job.set_estimate(std::nullopt);
}

std::string no_room_at(size_t place) {
  if (place == 0) return "it is next, as soon as another job has made way";
  return fmt::format("the workers have no room for more jobs, and {} {} ahead of it", place,
                     place == 1 ? "is" : "are");
}

}  // namespace

void Scheduler::review(const std::map<uint32_t, Job*>& jobs) {
  clear_the_way(jobs);
  line_up(jobs);
  Waits waits = waits_for_memory();
  limit_jobs_per_artist(waits);
  follow(choose_running(waits), waits);
  excuse_those_behind();
}

// A job that gets nowhere rests while it is in the way of others, and only then.
void Scheduler::clear_the_way(const std::map<uint32_t, Job*>& jobs) const {
  std::vector<Job*> line;
  for (const Place& place : places_) {
    if (const auto found = jobs.find(place.job); found != jobs.end()) line.push_back(found->second);
  }
  for (const auto& [number, job] : jobs) {
    job->stalls().review_rest(wanting_);
    job->stalls().review_outage(context_.store.is_failing);
  }
  if (line.size() < 2) return;
  const bool some_wait = !std::ranges::all_of(line, &Job::is_tracing);
  std::map<uint32_t, const StallWatch*> ahead;
  for (Job* job : line) {
    if (!job->is_tracing()) continue;
    if (context_.store.is_failing) job->stalls().make_way_in_an_outage();
    if (job->stalls().make_way(ahead, some_wait)) return;
    ahead[job->record().number()] = &job->stalls();
  }
}

// The workers' time goes to costly jobs, and otherwise to the first job that can use it.
void Scheduler::excuse_those_behind() const {
  const bool any_is_costly = std::ranges::any_of(
      line_, [](Job* job) { return job->is_tracing() && job->stalls().is_costly(); });
  bool is_behind = false;
  for (Job* job : line_) {
    if (!job->is_tracing()) continue;
    StallWatch& stalls = job->stalls();
    stalls.set_excused(any_is_costly ? !stalls.is_costly() : is_behind && !stalls.has_trouble());
    is_behind |= !stalls.is_stalled();
  }
}

// Charges artists for the time that their jobs have had, and orders the jobs that could be traced.
// The others are stopped, with their obstacle as the reason.
void Scheduler::line_up(const std::map<uint32_t, Job*>& jobs) {
  std::vector<Job*> wanting;
  std::vector<uint32_t> numbers;
  for (const auto& [number, open] : jobs) {
    Job& job = *open;
    std::string obstacle = job.needs_tracing() ? job.obstacle() : "";
    if (job.needs_tracing() && obstacle.empty()) {
      wanting.push_back(&job);
      numbers.push_back(number);
    } else {
      hold_back(job, std::move(obstacle));
    }
  }
  room_.review(jobs, numbers);
  for (const auto& [number, job] : jobs) {
    if (job->room().lack.empty()) continue;
    hold_back(*job, job->room().lack);
    std::erase(wanting, job);
    std::erase(numbers, number);
  }
  const Instant now = context_.runtime.now();
  if (numbers == wanting_ && now - lined_up_at_ < traffic_period(membership_.up().size())) return;

  charge(jobs);
  wanting_ = std::move(numbers);
  lined_up_at_ = now;
  std::ranges::stable_sort(wanting, {}, &Job::place);
  places_ = fair_share_.line_up(claims_of(wanting));
  line_.clear();
  for (const Place& place : places_) {
    line_.push_back(jobs.at(place.job));
    line_.back()->set_estimate(Job::Estimate{kOverheadSeconds + place.starts_after / utilisation_,
                                             kOverheadSeconds + place.ends_after / utilisation_});
  }
}

void Scheduler::charge(const std::map<uint32_t, Job*>& jobs) {
  double all_work = 0;
  const double all_threads = threads();
  std::erase_if(effort_by_scene_,
                [&](const auto& entry) { return !library_.scenes().contains(entry.first); });
  for (const auto& [number, job] : jobs) {
    const Effort effort = job->accounts().take_unpaid_effort();
    effort_by_scene_[job->host().id()] += effort;
    const double work = effort.thread_seconds / all_threads;
    if (work > 0) fair_share_.charge(job->record().artist(), work);
    all_work += work;
    note_cost_of_view(*job);
  }
  if (lineup_.empty()) return;
  const double elapsed = seconds(context_.runtime.now() - lined_up_at_);
  utilisation_ = clamp(
      (utilisation_ * kUtilisationMemorySeconds + all_work) / (kUtilisationMemorySeconds + elapsed),
      kLeastUtilisation, 1.0);
}

void Scheduler::note_cost_of_view(const Job& job) {
  const Effort effort = job.accounts().effort();
  if (job.record().transient() || job.record().previewed_at() == 0 || effort.paths == 0) return;
  ViewCost& cost = view_costs_[job.frame().view()];
  if (job.place() >= cost.place)
    cost = {job.place(), effort.thread_seconds / effort.paths, effort.hops / effort.paths};
  if (view_costs_.size() <= kViewsWithCosts) return;
  view_costs_.erase(std::ranges::min_element(view_costs_, {},
                                             [](const auto& entry) { return entry.second.place; }));
}

// One view's paths may cost twenty times another's, and a new view waits for its regions and pages
// besides. So the scene's cost is trusted only for a draft, which a pilot would slow the most.
bool Scheduler::is_too_brief_for_a_pilot(size_t place) const {
  const Job& job = *line_[place];
  const auto paths = static_cast<double>(job.paths_to_train() + job.film().paths_left());
  const auto cost = view_costs_.find(job.frame().view());
  if (cost == view_costs_.end()) return paths <= kMostPathsOfADraft && places_[place].is_brief;
  return cost->second.seconds * paths < FairShare::kBriefWork * threads();
}

void Scheduler::note_camera(const Job& job) {
  uint64_t workers = 0;
  for (const WorkerNumber worker : membership_.up())
    workers = hash_of(workers, worker, membership_[worker].record.session());
  std::string camera =
      fmt::format("{} {} {}", workers, job.host().id(), camera_to_json(job.shot().camera));
  if (camera != camera_) camera_since_ = job.place();
  camera_ = std::move(camera);
}

// Whether these very workers have traced the job's view, and no other camera since. They then have
// its replicas and pages, and its frame has few copies to make. A frame whose paths
// mostly hop fills the network's queues even so.
bool Scheduler::is_warm_for(const Job& job) const {
  const auto cost = view_costs_.find(job.frame().view());
  return cost != view_costs_.end() && cost->second.place >= camera_since_ &&
         job.place() > camera_since_ && cost->second.hops < 1;
}

// While a job waits for its pilot the farm is idle only if the job is alone.
void Scheduler::begin(size_t place, bool is_alone) {
  Job& job = *line_[place];
  note_camera(job);
  if (is_too_brief_for_a_pilot(place) && !context_.options.pilots_small_frames) return;
  // The simulator's artists seldom repeat a view, so there every other job counts as warm.
  const bool is_warm =
      is_warm_for(job) || (context_.options.pilots_small_frames && job.place() % 2 == 0);
  job.offer_a_pilot(is_alone && is_warm &&
                    2 * job.record().frame_bytes() <= frame_memory(membership_));
}

std::vector<Claim> Scheduler::claims_of(std::span<Job* const> wanting) const {
  if (wanting.empty()) return {};
  const double all_threads = threads();
  std::vector<Claim> claims;
  for (const Job* job : wanting) {
    const pb::JobRecord& record = job->record();
    const double cost = cost_of_a_path(*job, all_threads) / all_threads;
    const uint64_t to_train = job->paths_to_train();
    claims.push_back(
        {record.number(), record.artist(), record.priority(),
         cost * static_cast<double>(to_train + job->film().paths_left()),
         cost * static_cast<double>(to_train + job->film().pixels_without_a_sample())});
  }
  return claims;
}

double Scheduler::cost_of_a_path(const std::string& scene, double threads) const {
  const auto found = effort_by_scene_.find(scene);
  const Effort effort = found != effort_by_scene_.end() ? found->second : Effort{};
  return seconds_a_path(effort, kUsualSecondsAPath, threads);
}

double Scheduler::cost_of_a_path(const Job& job, double threads) const {
  return seconds_a_path(job.accounts().effort(), cost_of_a_path(job.host().id(), threads), threads);
}

double Scheduler::seconds_for(uint64_t paths, const std::string& scene, const Job* example) const {
  if (paths == 0) return 0;
  return static_cast<double>(paths) * (example != nullptr ? cost_of_a_path(*example, threads())
                                                          : cost_of_a_path(scene, threads()));
}

double Scheduler::backlog(const std::map<uint32_t, Job*>& jobs) const {
  const double all_threads = threads();
  double backlog = 0;
  for (const auto& [number, job] : jobs) {
    if (job->needs_tracing() && (job->has_ended() || !job->record().paused()))
      backlog += cost_of_a_path(*job, all_threads) * static_cast<double>(job->film().paths_left());
  }
  return backlog;
}

double Scheduler::threads() const {
  double threads = 0;
  for (const WorkerNumber worker : membership_.up())
    threads += membership_[worker].record.threads();
  return max(threads, 1.0);
}

Scheduler::Waits Scheduler::waits_for_memory() {
  std::vector<SceneTurns::Claim> claims;
  if (line_.empty()) return turns_.review(claims, {}, context_.runtime.now());
  // The smallest worker sets the limit.
  const MemoryBudget least =
      membership_[std::ranges::min(membership_.up(), {}, [&](WorkerNumber worker) {
        return membership_[worker].record.memory();
      })].budget();
  const auto small_job_paths = static_cast<uint64_t>(kSmallJobPathsPerThread * threads());
  for (const Job* job : line_) {
    HeldScene& held = job->host();
    const pb::SceneRecord& scene = held.record();
    const double fullness = held.fullness();
    const double replicas = fullness - held.bare_fullness().value_or(fullness);
    const auto bytes = [&](double part) {
      return static_cast<uint64_t>(part * static_cast<double>(least.scene));
    };
    claims.push_back({job->record().number(),
                      scene.index().id(),
                      scene.name(),
                      {bytes(fullness), scene.index().bytes(), bytes(replicas)},
                      job->paths_awaited() <= small_job_paths,
                      job->is_tracing(),
                      job->is_tracing() && has_progress(*job)});
  }
  const SceneTurns::Size room{least.scene, least.scene - least.frames,
                              least.scene / MemoryBudget::kLeastReplicaShare};
  return turns_.review(claims, room, context_.runtime.now());
}

// Jobs that wait for their scenes are passed over, so an artist's others can fill the farm.
void Scheduler::limit_jobs_per_artist(Waits& waits) const {
  std::map<std::string_view, size_t> ahead;
  for (const Job* job : line_) {
    const pb::JobRecord& record = job->record();
    if (waits.contains(record.number())) continue;
    const size_t own = ahead[record.artist()]++;
    if (own < FairShare::kJobsInHand || (job->is_tracing() && !may_stop(*job))) continue;
    waits[record.number()] =
        fmt::format("{} of {}'s own jobs are ahead of it", own, record.artist());
  }
}

Scheduler::Running Scheduler::choose_running(const Waits& waits) const {
  Running running;
  for (size_t place = 0; place < line_.size(); ++place) {
    if (line_[place]->is_tracing() && !waits.contains(places_[place].job)) running.insert(place);
  }
  // Nothing overtakes a job that lacks room, or small frames would keep a big one out for ever.
  for (size_t place = 0; place < line_.size(); ++place) {
    if (running.contains(place) || waits.contains(places_[place].job)) continue;
    if (!make_room(place, running)) break;
  }
  return running;
}

void Scheduler::follow(const Running& running, const Waits& waits) {
  std::vector<uint32_t> lineup;
  std::vector<uint32_t> brief;
  // Each scene's replicas are chosen for its first job, unless that is brief and another is not.
  std::map<std::string_view, size_t> first_places;
  for (size_t place = 0; place < line_.size(); ++place) {
    Job& job = *line_[place];
    const uint32_t number = places_[place].job;
    if (!running.contains(place)) {
      job.set_tracing(false, waits.contains(number) ? waits.at(number) : no_room_at(place));
      continue;
    }
    if (!job.is_tracing()) begin(place, running.size() == 1);
    job.set_tracing(true, "");
    starts_.try_emplace(number, Start{job.accounts().effort().thread_seconds, job.headway()});
    if (job.has_a_pilot_beside()) {
      lineup.push_back(pilot_number(number));
      brief.push_back(pilot_number(number));
    }
    const uint32_t stage = job_number(job.stage().id());
    lineup.push_back(stage);
    if (places_[place].is_brief || is_a_pilot(stage)) brief.push_back(stage);
    size_t& first = first_places.try_emplace(job.host().id(), place).first->second;
    if (places_[first].is_brief && !places_[place].is_brief) first = place;
  }
  for (auto& [id, scene] : library_.scenes()) {
    if (first_places.contains(id)) scene.set_view(line_[first_places.at(id)]->frame().view());
    scene.set_traced(first_places.contains(id));
  }
  // A pilot is a small part of its job's work, and its artist waits for it.
  std::stable_partition(lineup.begin(), lineup.end(), is_a_pilot);
  if (lineup == lineup_ && brief == brief_) return;
  lineup_ = std::move(lineup);
  brief_ = std::move(brief);
  lineup_revision_ = context_.plan.stamp_urgent();
  std::erase_if(starts_, [&](const auto& start) {
    return !std::ranges::count(lineup_, start.first, owner_of);
  });
}

// A job that has had real work runs until it has recorded some progress. So however slow the farm
// is, jobs cannot preempt each other for ever without progress.
bool Scheduler::may_stop(const Job& job) const {
  const Start& start = starts_.at(job.record().number());
  return job.accounts().effort().thread_seconds - start.thread_seconds <
             kSlightSeconds * threads() ||
         has_progress(job);
}

bool Scheduler::has_progress(const Job& job) const {
  return job.headway() > starts_.at(job.record().number()).progress;
}

// Adds a job to the running set, preempting the last in line if need be. Returns false if it
// cannot.
bool Scheduler::make_room(size_t place, Running& running) const {
  Running next = running;
  next.insert(place);
  const auto fits = [&] {
    uint64_t bytes = 0;
    for (const size_t member : next)
      bytes +=
          line_[member]->record().frame_bytes() * (line_[member]->has_a_pilot_beside() ? 2 : 1);
    return next.size() == 1 ||
           (next.size() <= kMaxTracedJobs && bytes <= frame_memory(membership_));
  };
  for (auto last = running.rbegin(); !fits(); ++last) {
    if (last == running.rend() || places_[*last].mark < places_[place].mark + kClearlyAhead)
      return false;
    if (may_stop(*line_[*last])) next.erase(*last);
  }
  running = std::move(next);
  return true;
}

void Scheduler::add_to_plan(uint64_t since, pb::Plan& plan) const {
  if (lineup_revision_ <= since) return;
  plan.mutable_lineup()->mutable_jobs()->Add(lineup_.begin(), lineup_.end());
  plan.mutable_lineup()->mutable_brief()->Add(brief_.begin(), brief_.end());
}

}  // namespace ferry
