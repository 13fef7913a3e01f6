#include "worker/tiles/home.h"

#include "base/utf8.h"
#include "worker/tiles/pool_share.h"

namespace ferry {
namespace {

constexpr size_t kTasksPerThread = 512;
constexpr uint64_t kPathsPerBundle = 128;
// To prevent starvation, one piece in this many goes to the job that has waited longest for one.
constexpr uint64_t kPiecesInARound = 16;

// This much credit lets a thread work on for about a second while its rays are away.
constexpr uint64_t kWindowPerThread = 1 << 20;
// Most credit never becomes a ray, and a home starts no paths while many rays are deferred. So a
// home with little memory may have this many times more credit out than it could store as rays.
constexpr uint64_t kOvercommitment = 8;
// A path that has started cannot be stolen, and a home learns what its paths cost only later. So it
// has out at most one part in so many of a worker's share of a job, unless that is very few paths.
constexpr uint64_t kPartsOfAShare = 8;
constexpr uint64_t kFewPathsPerThread = 8192;

// A job is urgent once it has fewer paths than this left here, which is about a second's work.
constexpr uint64_t kLastPathsPerThread = 1 << 17;

constexpr Duration kReleasePeriod = 25ms;
constexpr uint64_t kLeastReleasePerThread = 512;  // In rays, for each pass that has deferred rays.

// The roll is called for an attempt that has heard nothing for this long. The first time applies
// after a loss has been reported, and is about what a ray takes from one busy worker to another.
// The second is for a loss that nobody has noticed. Each restart doubles both, since the rays may
// be with a relieved worker that nobody else can stand in for.
constexpr Duration kPatienceAfterALoss = 600ms;
constexpr Duration kPatience = 12s;
// A piece whose rays contradict the scene this often fails its job. The pauses add up to 5 s.
constexpr uint32_t kMostImpossibilities = 10;
// For this long after a worker's death, the statistics blame retries on that death.
constexpr Duration kAftermath = 5s;

uint64_t storable_credit(const MemoryBudget& budget) { return budget.rays / 2 / kTypicalRayBytes; }

}  // namespace

Home::Home(const WorkerContext& context, JobStats& stats, JobLoader& loader,
           TileScheduler& scheduler, WorkStealer& stealer, RayInbox& inbox,
           std::function<void()> wake)
    : context_(context),
      stats_(stats),
      loader_(loader),
      inbox_(inbox),
      wake_(std::move(wake)),
      scheduler_(scheduler),
      stealer_(stealer),
      window_(storable_credit(context.budget),
              min(kWindowPerThread * context.options.threads,
                  kOvercommitment * storable_credit(context.budget))) {}

void Home::review() {
  for (auto next = tasks_.begin(); next != tasks_.end();) {
    const auto task = next++;
    if (!is_wanted(task->second.piece)) give_up(task);
  }
  std::erase_if(holdings_, [&](const auto& entry) {
    return entry.second.tasks == 0 && !loader_.is_planned(entry.first);
  });
  // Unstarted paths in the inbox stop `feed` from starting others, so drop those of closed tasks.
  inbox_.drop_if([&](const Ticket& ticket) {
    return ticket.home == context_.cluster.number && find(ticket) == tasks_.end();
  });
  urgent_jobs_.clear();
  for (const JobId job : loader_.planned()) {
    if (scheduler_.paths_left(job) < kLastPathsPerThread * context_.options.threads)
      urgent_jobs_.push_back(job_number(job));
  }
  if (!loader_.planned().empty()) wake_();
}

bool Home::is_wanted(const Piece& piece) const {
  return piece.keeper == context_.cluster.number
             ? loader_.ready_by_id(piece.job) != nullptr && scheduler_.wants(piece)
             : stealer_.is_wanted(piece);
}

void Home::feed(size_t paths, std::span<const uint32_t> lineup) {
  const Candidates candidates{lineup, inbox_.jobs_with_fewer(paths, lineup)};
  const size_t jobs = sharers_with(lineup);
  const auto start_all_that_fit = [&](Task& task) {
    while (inbox_.unstarted_paths() < paths && !inbox_.is_stalled(task.ticket.job)) {
      if (!start_paths(task, jobs)) return;
    }
  };
  for (auto next = startable_.begin();
       next != startable_.end() && inbox_.unstarted_paths() < paths;) {
    start_all_that_fit(tasks_.at(*next++));
  }
  while (inbox_.unstarted_paths() < paths && credit_out_ < with_footings(window_.most(), jobs)) {
    Task* opened = open_task(candidates);
    if (opened == nullptr) return;
    start_all_that_fit(*opened);
  }
}

// Stolen pieces go first, since their keepers wait for them. This also asks the stealer for more
// work, of each job up to the first for which this worker's own scheduler has some.
std::optional<Piece> Home::next_piece(const Candidates& candidates) {
  std::optional<Piece> piece = take_starved(candidates);
  if (!piece) piece = stealer_.take();
  std::vector<WorkRank> wishes;
  for (size_t place = 0; place < candidates.lineup.size(); ++place) {
    if (!has_room_for(candidates.lineup[place], candidates.lineup)) continue;
    const JobId job = loader_.ready(candidates.lineup[place])->id;
    const bool is_swamped = place >= candidates.unswamped;
    if (!piece && (!is_swamped || scheduler_.next_pass(job) == 0)) piece = scheduler_.take(job);
    if (is_swamped) continue;
    if (wishes.emplace_back(WorkRank{job, scheduler_.next_pass(job)}).pass != kNoPass && piece)
      break;
  }
  stealer_.look_for_work(wishes, window_.size());
  return piece;
}

std::optional<Piece> Home::take_starved(const Candidates& candidates) {
  if (candidates.unswamped < 2 || pieces_taken_ % kPiecesInARound != kPiecesInARound - 1) return {};
  std::vector<uint32_t> jobs(candidates.lineup.begin(),
                             candidates.lineup.begin() + candidates.unswamped);
  std::ranges::stable_sort(jobs, {}, [&](uint32_t job) { return holdings_[job].last_served; });
  for (const uint32_t job : jobs) {
    if (!has_room_for(job, candidates.lineup)) continue;
    if (const std::optional<Piece> piece = scheduler_.take(loader_.ready(job)->id)) return piece;
  }
  return std::nullopt;
}

// A small home has room for the sums of only a few pieces, and those of later jobs end slowly.
bool Home::owes_the_first_a_task(std::span<const uint32_t> lineup) {
  return !lineup.empty() && holdings_[lineup.front()].tasks < 2 &&
         (tasks_.size() < 4 || sums_bytes_ < context_.budget.units / 2);
}

bool Home::has_room_for(uint32_t job, std::span<const uint32_t> lineup) {
  const size_t jobs = sharers_with(lineup);
  const Holding& own = holdings_[job];
  const uint64_t most_tasks = kTasksPerThread * context_.options.threads;
  return room_in_window(job, jobs) > 0 &&
         (tasks_.size() < 2 || (job == lineup.front() && owes_the_first_a_task(lineup)) ||
          (room_or_footing(most_tasks, {own.tasks, tasks_.size()}, jobs) > 0 &&
           room_or_footing(context_.budget.units / 4, {own.sums_bytes, sums_bytes_}, jobs) > 0));
}

uint64_t Home::room_in_window(uint32_t job, size_t jobs) {
  const Holding& own = holdings_[job];
  if (own.deferred_bytes() * max<size_t>(jobs, 1) >= free_ray_memory()) return 0;
  if (own.credit > 0 && own.split_bytes > 0 &&
      room_in_pool(context_.budget.split_samples(), {own.split_bytes, split_bytes_}, jobs) == 0)
    return 0;
  const std::vector<uint32_t>& lineup = context_.cluster.lineup;
  const bool is_spared = !lineup.empty() && lineup.front() == job && own.deferred_bytes() == 0;
  const uint64_t most = most_credit_for(job);
  return min(window_.room({own.credit, credit_out_}, jobs, is_spared),
             most - min(most, own.credit));
}

uint64_t Home::most_credit_for(uint32_t job) const {
  const LoadedJob* loaded = loader_.ready(job);
  if (loaded == nullptr) return window_.most();
  const Frame& frame = *loaded->frame;
  const uint64_t share = uint64_t{frame.shot.window().area()} * frame.shot.samples /
                         max<size_t>(context_.cluster.live_workers.size(), 1);
  return max(share / kPartsOfAShare, kFewPathsPerThread * context_.options.threads) *
         frame.credit.from_camera();
}

Home::Task* Home::open_task(const Candidates& candidates) {
  const size_t jobs = sharers_with(candidates.lineup);
  if (tasks_.size() >= with_footings(kTasksPerThread * context_.options.threads, jobs))
    return nullptr;
  if (tasks_.size() >= 2 && sums_bytes_ >= with_footings(context_.budget.units / 4, jobs) &&
      !owes_the_first_a_task(candidates.lineup))
    return nullptr;
  std::optional<Piece> piece = next_piece(candidates);
  while (piece && !is_wanted(*piece)) piece = next_piece(candidates);
  if (!piece) return nullptr;

  const Frame& frame = *loader_.ready_by_id(piece->job)->frame;
  const Shot& shot = frame.shot;
  const ClusterView& cluster = context_.cluster;
  const uint32_t number = next_attempt_++;
  std::optional<Attempt> shelved = shelf_.take(*piece);
  if (shelved) stats_.count_salvaged(job_number(piece->job), shelved->final_paths());
  Task task{*piece,
            {job_number(piece->job), piece->age, cluster.number, cluster.session, number},
            shelved ? std::move(*shelved)
                    : Attempt{{piece->rect(shot), frame.film},
                              piece->top,
                              piece->first_sample,
                              piece->samples(shot),
                              frame.credit.from_camera(),
                              frame.clamp}};
  const size_t bytes = task.attempt.sums_bytes();
  Holding& holding = holdings_[task.ticket.job];
  ++holding.tasks;
  holding.last_served = ++pieces_taken_;
  holding.sums_bytes += bytes;
  sums_bytes_ += bytes;
  trim_shelf();
  startable_.insert(number);
  return &tasks_.emplace(number, std::move(task)).first->second;
}

bool Home::start_paths(Task& task, size_t jobs) {
  Attempt& attempt = task.attempt;
  const Instant now = context_.runtime.now();
  if (!attempt.has_paths_to_start() || now < task.not_before) return false;
  const uint64_t room = room_in_window(task.ticket.job, jobs);
  if (room == 0) return false;

  task.last_news = now;
  // One bundle's split samples must leave a small home room to defer the bundle's own rays.
  const uint64_t may_split =
      1 + context_.budget.split_samples() / max<size_t>(attempt.split_bytes_per_path(), 1);
  const PathRange paths = attempt.start(static_cast<uint32_t>(std::min(
      {kPathsPerBundle, may_split, divide_up<uint64_t>(room, attempt.credit_per_path())})));
  inbox_.add(task.ticket, paths);
  const uint64_t credit = uint64_t{paths.paths} * attempt.credit_per_path();
  holdings_[task.ticket.job].credit += credit;
  credit_out_ += credit;
  recount_split_bytes(task);
  if (!attempt.has_paths_to_start()) startable_.erase(task.ticket.attempt);
  return true;
}

Wait Home::cause_of_waiting() const {
  const uint64_t threads = context_.options.threads;
  if (is_crowded(kTasksPerThread * threads, tasks_.size())) return Wait::kForPieces;
  if (is_crowded(window_.size(), credit_out_))
    return window_.size() < kWindowPerThread * threads ? Wait::kForMemory : Wait::kForPieces;
  if (is_crowded(context_.budget.units / 4, sums_bytes_) ||
      is_crowded(context_.budget.split_samples(), split_bytes_)) {
    return Wait::kForMemory;
  }
  // Paths that are left to start wait for deferred rays, and so for a congested server.
  return startable_.empty() ? scheduler_.cause_of_waiting() : Wait::kForRays;
}

uint64_t Home::paths_out() const {
  if (tasks_.empty()) return 0;
  return credit_out_ / tasks_.begin()->second.attempt.credit_per_path();
}

uint64_t Home::Holding::deferred_bytes() const {
  uint64_t bytes = 0;
  for (const auto& [pass, rays] : deferred) bytes += rays.bytes();
  return bytes;
}

uint64_t Home::deferred_bytes() const {
  uint64_t bytes = 0;
  for (const auto& [job, holding] : holdings_) bytes += holding.deferred_bytes();
  return bytes;
}

bool Home::has_deferred_urgent_rays() const {
  return std::ranges::any_of(urgent_jobs_, [&](uint32_t job) {
    const auto holding = holdings_.find(job);
    return holding != holdings_.end() && holding->second.deferred_bytes() > 0;
  });
}

uint64_t Home::free_ray_memory() const {
  const uint64_t pool = context_.budget.unparked_rays();
  return pool - min(pool, inbox_.memory() + deferred_bytes() + split_bytes_);
}

void Home::recount_split_bytes(Task& task, bool is_open) {
  const uint64_t bytes = is_open ? task.attempt.split_bytes() : 0;
  const uint64_t growth = bytes - std::exchange(task.split_bytes, bytes);  // It may wrap around.
  holdings_[task.ticket.job].split_bytes += growth;
  split_bytes_ += growth;
}

Home::Tasks::iterator Home::find(const Ticket& ticket) {
  const auto task = tasks_.find(ticket.attempt);
  return task != tasks_.end() && task->second.ticket == ticket ? task : tasks_.end();
}

void Home::receive(const Run& run) {
  if (run.kind == RunKind::kSomethingLost) {
    first_unsuspected_ = next_attempt_;
    return;
  }
  const auto task = find(run.ticket);
  if (task == tasks_.end()) return;
  task->second.last_news = context_.runtime.now();
  switch (run.kind) {
    case RunKind::kResults: return add_results_to(task, run.records);
    case RunKind::kReturned: return defer(task, run);
    case RunKind::kImpossible: return retry_or_fail(task, text_of(run.records));
    default: return restart(task, &JobCounters::untraceable_paths, true);
  }
}

void Home::add_results_to(Tasks::iterator task, ByteView records) {
  const Piece& piece = task->second.piece;
  Attempt& attempt = task->second.attempt;
  const uint32_t job = task->second.ticket.job;
  const uint64_t credit_before = attempt.credit_out();
  try {
    attempt.add(records);
  } catch (const BadInput& error) {
    context_.runtime.warn("abandoning an attempt at tile {}: {}", LogField("tile", piece.tile),
                          error.what());
    return restart(task, &JobCounters::untraceable_paths, true);
  }
  release_credit(job, credit_before - attempt.credit_out());
  window_.note_return(credit_before - attempt.credit_out());
  recount_split_bytes(task->second);
  if (!attempt.is_complete()) return;
  if (piece.keeper == context_.cluster.number) {
    scheduler_.add(piece, attempt.sums());
  } else {
    stealer_.give_back(piece, attempt.sums());
  }
  stats_.counters(job).finished_paths += attempt.paths();
  close(task);
}

pb::Response Home::list_stolen(uint32_t keeper) const {
  pb::Response response;
  const auto list = [&](const Piece& piece) {
    if (piece.keeper == keeper) piece.write(*response.add_pieces());
  };
  for (const auto& [number, task] : tasks_) list(task.piece);
  std::ranges::for_each(stealer_.in_hand(), list);
  return response;
}

// Rays that are merely lost are retried for as long as it takes, since the farm may mend.
void Home::retry_or_fail(Tasks::iterator task, std::string_view refusal) {
  const Piece piece = task->second.piece;
  const bool is_hopeless = ++task->second.impossibilities == kMostImpossibilities;
  restart(task, &JobCounters::untraceable_paths, true);
  if (!is_hopeless) return;
  if (!refusal.empty()) {
    return context_.runtime.after(
        {}, [this, piece, why = as_plain_text(refusal)] { loader_.refuse(piece.job, why); });
  }
  const std::string reason = fmt::format(
      "the rays of tile {} contradicted the scene {} times, and the workers' logs say how; "
      "bake the scene again",
      piece.tile, kMostImpossibilities);
  context_.runtime.after({}, [this, piece, reason] { loader_.fail(piece.job, reason); });
}

// Only an overcommitted home can lack the room to defer rays, and must then shed the attempt. All
// jobs share that memory, so it is the window of them all that shrinks as it fills.
void Home::defer(Tasks::iterator task, const Run& run) {
  Holding& holding = holdings_[run.ticket.job];
  const bool must_shed = run.records.size() > free_ray_memory();
  // Shed credit never comes home to end the round. If a restart is shed too, one cut was too few.
  if (must_shed && task->second.restarts > 0) window_.note_return(window_.most());
  if (2 * (deferred_bytes() + run.records.size()) > free_ray_memory())
    window_.note_crowding(credit_out_, task->second.attempt.has_long_paths());
  if (must_shed) return restart(task, &JobCounters::shed_paths, true);
  holding.deferred[run.ticket.pass()].add({run.ticket, RunKind::kRays, run.records});
  ++task->second.deferred_runs;
  next_release_.start(context_.runtime, kReleasePeriod, [this] { release_deferred(); });
}

void Home::release_deferred() {
  const uint64_t inbox_room = context_.budget.queued_rays();
  const auto requeue = [&](const Run& run) {
    const auto task = find(run.ticket);
    if (task == tasks_.end()) return;
    --task->second.deferred_runs;
    task->second.last_news = context_.runtime.now();
    inbox_.add(run.ticket, run.records, free_ray_memory());
  };
  // Deferred rays that fill all the memory must still get out.
  const auto has_room = [&] { return free_ray_memory() > 0 || inbox_.memory() == 0; };
  for (const uint32_t job : loader_.lineup()) {
    for (auto& [pass, rays] : holdings_[job].deferred) {
      // Rays take more memory in the inbox than here.
      const uint64_t most = (inbox_room - min(inbox_room, inbox_.memory())) / 4;
      rays.release(kLeastReleasePerThread * context_.options.threads, most, requeue, has_room);
    }
  }
  wake_();
  if (deferred_bytes() > 0)
    next_release_.start(context_.runtime, kReleasePeriod, [this] { release_deferred(); });
}

void Home::reset_backoff_after_a_loss() {
  last_worker_lost_ = context_.runtime.now();
  // The lost worker probably caused the earlier restarts, so reset the backoff.
  for (auto& [number, task] : tasks_) task.restarts = task.timeouts = 0;
}

// Credit and memory are counted by task, by job and in total. The three counts must agree.
void Home::check_invariants() const {
  std::map<uint32_t, uint64_t> credit_by_job;
  uint64_t credit = 0;
  uint64_t sums_bytes = 0;
  for (const auto& [number, task] : tasks_) {
    FERRY_ASSERT(task.ticket.attempt == number);
    FERRY_ASSERT(startable_.contains(number) || !task.attempt.has_paths_to_start());
    credit_by_job[task.ticket.job] += task.attempt.credit_out();
    credit += task.attempt.credit_out();
    sums_bytes += task.attempt.sums_bytes();
  }
  for (const auto& [job, holding] : holdings_) FERRY_ASSERT(holding.credit == credit_by_job[job]);
  FERRY_ASSERT(credit == credit_out_ && sums_bytes == sums_bytes_);
}

void Home::check_deadlines() {
  check_invariants();
  const Instant now = context_.runtime.now();
  const auto is_silent = [&](const auto& entry) { return was_silent_at(entry.second, now); };
  if (roll_call_.is_under_way() || std::ranges::none_of(tasks_, is_silent)) return;
  roll_call_.start([this, now](const RollCall::Attempts& held) { restart_the_lost(held, now); });
}

bool Home::was_silent_at(const Task& task, Instant time) const {
  if (task.attempt.credit_out() == 0 || task.deferred_runs > 0 || loader_.is_held(task.ticket.job))
    return false;
  const Duration patience = task.ticket.attempt < first_unsuspected_
                                ? backed_off(kPatienceAfterALoss, task.timeouts)
                                : kPatience * (1 << min(task.timeouts, 20U));
  return time - task.last_news >= patience;
}

void Home::restart_the_lost(const RollCall::Attempts& held, Instant called_at) {
  const Instant now = context_.runtime.now();
  for (auto next = tasks_.begin(); next != tasks_.end();) {
    const auto task = next++;
    Task& own = task->second;
    if (held.contains(task->first)) own.last_news = now;
    if (!was_silent_at(own, called_at)) continue;
    ++own.timeouts;
    RetryCounter cause = now - last_worker_lost_ < kAftermath ? &JobCounters::lost_worker_paths
                                                              : &JobCounters::dropped_paths;
    if (task->first >= first_unsuspected_) {
      cause = &JobCounters::timed_out_paths;
      ++stats_.counters(own.ticket.job).silent_pieces;
      context_.runtime.warn("tile {} of job {} heard nothing for {:.1f} s, and starts again",
                            LogField("tile", own.piece.tile), LogField("job", own.ticket.job),
                            seconds(now - own.last_news));
    }
    restart(task, cause, false);
  }
}

void Home::restart(Tasks::iterator task, RetryCounter cause, bool backs_off) {
  startable_.erase(task->first);
  auto entry = tasks_.extract(task);
  Task& own = entry.mapped();
  release_credit(own.ticket.job, own.attempt.credit_out());
  const uint32_t paths = own.attempt.restart();
  recount_split_bytes(own);
  JobCounters& counters = stats_.counters(own.ticket.job);
  counters.retried_paths += paths;
  counters.*cause += paths;

  const Duration rest = backs_off ? 25ms * (1 << min(own.restarts, 6U)) : 0ms;
  own.not_before = context_.runtime.now() + rest;
  context_.runtime.after(rest, wake_);
  ++own.restarts;
  own.deferred_runs = 0;
  entry.key() = own.ticket.attempt = next_attempt_++;
  startable_.insert(entry.key());
  tasks_.insert(std::move(entry));
}

void Home::give_up(Tasks::iterator task) {
  const Piece piece = task->second.piece;
  Attempt attempt = close(task);
  const uint32_t unfinished = attempt.restart();
  const uint32_t finished = attempt.final_paths();
  stats_.count_discarded(job_number(piece.job), unfinished + finished);
  if (finished == 0 || loader_.ready_by_id(piece.job) != nullptr) return;
  shelf_.put(piece, std::move(attempt));
}

void Home::trim_shelf() {
  const uint64_t room = context_.budget.units / 4;
  shelf_.shrink_to(kTasksPerThread * context_.options.threads, room - min(room, sums_bytes_));
}

Attempt Home::close(Tasks::iterator task) {
  recount_split_bytes(task->second, false);
  const Task& own = task->second;
  const size_t bytes = own.attempt.sums_bytes();
  release_credit(own.ticket.job, own.attempt.credit_out());
  Holding& holding = holdings_[own.ticket.job];
  holding.sums_bytes -= bytes;
  sums_bytes_ -= bytes;
  if (--holding.tasks == 0) {
    FERRY_ASSERT(holding.credit == 0);
    holding.deferred.clear();
  }
  startable_.erase(task->first);
  return std::move(tasks_.extract(task).mapped().attempt);
}

void Home::release_credit(uint32_t job, uint64_t credit) {
  Holding& holding = holdings_[job];
  FERRY_ASSERT(credit <= holding.credit && holding.credit <= credit_out_);
  holding.credit -= credit;
  credit_out_ -= credit;
}

}  // namespace ferry
