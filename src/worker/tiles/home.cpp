#include "worker/tiles/home.h"

#include "worker/tiles/pool_share.h"

namespace ferry {
namespace {

constexpr size_t kAttemptsPerThread = 128;
constexpr uint64_t kPathsPerBundle = 128;
// One piece in so many is of the job that has gone longest without, so that none stands still.
constexpr uint64_t kPiecesInARound = 16;

// An attempt that has credit out, and hears nothing for this long, has lost some. Retries double
// it.
constexpr Duration kPatience = 4s;
constexpr uint32_t kMaxDoublings = 4;

}  // namespace

Home::Home(WorkerContext& context, const JobLoader& loader, FilmKeeper& keeper,
           std::function<void()> wake)
    : context_(context),
      loader_(loader),
      wake_(std::move(wake)),
      scheduler_(context, loader, keeper, wake_),
      borrower_(context, loader, scheduler_, wake_),
      window_(new_window()) {
  lifetime_.every(context.runtime, 250ms, [this] {
    check_deadlines();
    review();
  });
}

Window Home::new_window() const {
  return {context_.budget.rays / kTypicalRayBytes, context_.cluster.live_workers.size()};
}

void Home::review() {
  scheduler_.review();
  borrower_.review();
  for (auto next = attempts_.begin(); next != attempts_.end();) {
    const auto attempt = next++;
    if (!is_wanted(attempt->second.task.piece)) close(attempt);
  }
  std::erase_if(retries_, [&](const Task& task) { return !is_wanted(task.piece); });
  std::erase_if(holdings_, [&](const auto& entry) {
    return entry.second.attempts == 0 && !loader_.is_planned(entry.first);
  });
  // What the last job taught the window says nothing of the next.
  if (loader_.planned().empty()) {
    window_ = new_window();
  } else {
    wake_();
  }
}

bool Home::is_wanted(const Piece& piece) const {
  return piece.keeper == context_.cluster.number
             ? loader_.ready_by_id(piece.job) != nullptr && scheduler_.wants(piece)
             : borrower_.is_wanted(piece);
}

void Home::feed(RayInbox& inbox, size_t paths, std::span<const uint32_t> lineup) {
  const Candidates candidates{lineup, inbox.jobs_with_fewer(paths, lineup)};
  auto next = attempts_.begin();
  while (inbox.unstarted_paths() < paths) {
    while (next != attempts_.end() && !start_paths(next->second, inbox, lineup.size())) ++next;
    if (next != attempts_.end()) continue;
    if (credit_out_ >= window_.size()) return window_.note_full();
    Attempt* opened = open_attempt(candidates);
    if (candidates.unswamped > 0 || lineup.empty())
      is_out_of_paths_ =
          opened == nullptr || lineup.empty() || opened->ticket.job != lineup.front();
    if (opened == nullptr) return;
    next = attempts_.find(opened->ticket.attempt);
  }
}

// Retries go first, by their jobs' places and then the oldest.
std::optional<Home::Task> Home::next_task(const Candidates& candidates) {
  const Instant now = context_.runtime.now();
  const auto retry = std::ranges::min_element(retries_, {}, [&](const Task& task) {
    return std::tuple(now < task.not_before,
                      std::ranges::find(candidates.lineup, job_number(task.piece.job)),
                      task.piece.age);
  });
  if (retry != retries_.end() && now >= retry->not_before) {
    const Task task = *retry;
    retries_.erase(retry);
    return task;
  }
  if (attempts_.size() + retries_.size() >= kAttemptsPerThread * context_.options.threads)
    return std::nullopt;
  const std::optional<Piece> piece = next_piece(candidates);
  if (!piece) return std::nullopt;
  holdings_[job_number(piece->job)].last_served = ++pieces_taken_;
  return Task{*piece};
}

// What is borrowed goes first, since others wait for it. It asks for more of any job up to the
// first that its own keeper has work for.
std::optional<Piece> Home::next_piece(const Candidates& candidates) {
  std::optional<Piece> piece = take_starved(candidates);
  if (!piece) piece = borrower_.take();
  std::vector<Rank> wishes;
  for (size_t place = 0; place < candidates.lineup.size(); ++place) {
    if (!has_room_for(candidates.lineup[place], candidates.lineup.size())) continue;
    const JobId job = loader_.ready(candidates.lineup[place])->id;
    const bool is_swamped = place >= candidates.unswamped;
    if (!piece && (!is_swamped || scheduler_.next_pass(job) == 0)) piece = scheduler_.take(job);
    if (is_swamped) continue;
    if (wishes.emplace_back(Rank{job, scheduler_.next_pass(job)}).pass != kNoPass && piece) break;
  }
  borrower_.look_for_work(wishes);
  return piece;
}

std::optional<Piece> Home::take_starved(const Candidates& candidates) {
  if (candidates.unswamped < 2 || pieces_taken_ % kPiecesInARound != kPiecesInARound - 1) return {};
  std::vector<uint32_t> jobs(candidates.lineup.begin(),
                             candidates.lineup.begin() + candidates.unswamped);
  std::ranges::stable_sort(jobs, {}, [&](uint32_t job) { return holdings_[job].last_served; });
  for (const uint32_t job : jobs) {
    if (!has_room_for(job, candidates.lineup.size())) continue;
    if (const std::optional<Piece> piece = scheduler_.take(loader_.ready(job)->id)) return piece;
  }
  return std::nullopt;
}

bool Home::has_room_for(uint32_t job, size_t jobs) {
  const Holding& own = holdings_[job];
  const uint64_t most_attempts = kAttemptsPerThread * context_.options.threads;
  return room_in_window(job, jobs) > 0 &&
         (attempts_.size() < 2 ||
          (room_in_pool(most_attempts, {own.attempts, attempts_.size()}, jobs) > 0 &&
           room_in_pool(context_.budget.units / 4, {own.sums_bytes, sums_bytes_}, jobs) > 0));
}

uint64_t Home::room_in_window(uint32_t job, size_t jobs) {
  const uint64_t room = room_in_pool(window_.size(), {holdings_[job].credit, credit_out_}, jobs);
  if (room == 0) window_.note_full();
  return room;
}

Home::Attempt* Home::open_attempt(const Candidates& candidates) {
  if (attempts_.size() >= 2 && sums_bytes_ >= context_.budget.units / 4) return nullptr;
  std::optional<Task> task = next_task(candidates);
  while (task && !is_wanted(task->piece)) task = next_task(candidates);
  if (!task) return nullptr;

  const Piece& piece = task->piece;
  const Frame& frame = *loader_.ready_by_id(piece.job)->frame;
  const Shot& shot = frame.shot;
  const ClusterView& cluster = context_.cluster;
  const uint32_t number = next_attempt_++;
  Attempt attempt{
      .task = *task,
      .ticket = {job_number(piece.job), piece.age, cluster.number, cluster.session, number},
      .samples = piece.samples(shot),
      .paths = piece.paths(shot),
      .credit_per_path = path_credit(0, shot.bounces),
      .sums = {piece.rect(shot), frame.film.channel_count()}};
  Holding& holding = holdings_[attempt.ticket.job];
  ++holding.attempts;
  holding.sums_bytes += attempt.sums.sums().size_bytes();
  sums_bytes_ += attempt.sums.sums().size_bytes();
  return &attempts_.emplace(number, std::move(attempt)).first->second;
}

bool Home::start_paths(Attempt& attempt, RayInbox& inbox, size_t jobs) {
  if (attempt.started == attempt.paths) return false;
  // Each shedding halves the share of the window, until the piece is too small to fill any pool.
  const uint64_t share = max<uint64_t>(window_.size() >> min(attempt.task.sheds, 16U), 1);
  const uint64_t credit =
      min(room_in_window(attempt.ticket.job, jobs), share - min(share, attempt.credit_out));
  if (credit == 0) return false;

  const auto paths = static_cast<uint32_t>(
      min<uint64_t>(min(kPathsPerBundle, divide_up<uint64_t>(credit, attempt.credit_per_path)),
                    attempt.paths - attempt.started));
  inbox.add(attempt.ticket, {attempt.sums.rect(), attempt.task.piece.first_sample, attempt.samples,
                             attempt.started, paths});
  if (attempt.credit_out == 0) attempt.last_news = context_.runtime.now();
  attempt.started += paths;
  const uint64_t given = uint64_t{paths} * attempt.credit_per_path;
  attempt.credit_out += given;
  holdings_[attempt.ticket.job].credit += given;
  credit_out_ += given;
  return true;
}

uint64_t Home::paths_out() const {
  if (attempts_.empty()) return 0;
  return credit_out_ / attempts_.begin()->second.credit_per_path;
}

bool Home::is_live(const Ticket& ticket) const {
  const auto attempt = attempts_.find(ticket.attempt);
  return attempt != attempts_.end() && attempt->second.ticket == ticket;
}

Duration Home::slack() const {
  return is_out_of_paths_ ? Duration{} : window_.slack(context_.runtime.now());
}

void Home::receive(const Run& run) {
  if (run.kind == RunKind::kBusy || run.kind == RunKind::kShed)
    window_.note_busy(context_.runtime.now());
  if (run.kind == RunKind::kBusy || !is_live(run.ticket)) return;
  const auto attempt = attempts_.find(run.ticket.attempt);
  if (run.kind == RunKind::kResults) return add_results_to(attempt, run.records);
  if (run.kind == RunKind::kShed) {
    context_.job_counters[run.ticket.job].shed_paths += attempt->second.started;
    ++attempt->second.task.sheds;
  }
  abandon(attempt, true);
}

void Home::add_results_to(Attempts::iterator attempt, ByteView records) {
  Attempt& own = attempt->second;
  try {
    const auto [credit, rays] = add_results(records, own.task.piece.top, own.sums);
    if (credit > own.credit_out) throw BadInput("more credit came home than went out");
    own.rays += rays;
    own.credit_out -= credit;
    holdings_[own.ticket.job].credit -= credit;
    credit_out_ -= credit;
    window_.note_returned(credit);
  } catch (const BadInput& error) {
    context_.runtime.warn("abandoning an attempt at tile {}: {}",
                          LogField("tile", own.task.piece.tile), error.what());
    return abandon(attempt, true);
  }
  own.last_news = context_.runtime.now();
  if (own.started < own.paths || own.credit_out > 0) return;
  const Piece& piece = own.task.piece;
  piece.keeper == context_.cluster.number ? scheduler_.add(piece, own.sums, own.rays)
                                          : borrower_.give_back(piece, own.sums, own.rays);
  context_.job_counters[own.ticket.job].home_rays += own.rays;
  context_.job_counters[own.ticket.job].finished_paths += own.paths;
  close(attempt);
}

void Home::abandon(Attempts::iterator attempt, bool back_off) {
  const Attempt& own = attempt->second;
  context_.job_counters[own.ticket.job].retried_paths += own.started;
  Task& task = retries_.emplace_back(own.task);
  if (back_off) {
    const Duration rest = 25ms * (1 << min(task.retries++, 6U));
    task.not_before = context_.runtime.now() + rest;
    context_.runtime.after(rest, wake_);
  }
  close(attempt);
}

void Home::close(Attempts::iterator attempt) {
  const Attempt& own = attempt->second;
  Holding& holding = holdings_[own.ticket.job];
  --holding.attempts;
  holding.credit -= own.credit_out;
  holding.sums_bytes -= own.sums.sums().size_bytes();
  credit_out_ -= own.credit_out;
  sums_bytes_ -= own.sums.sums().size_bytes();
  attempts_.erase(attempt);
}

void Home::abandon_all() {
  for (auto next = attempts_.begin(); next != attempts_.end();) {
    const auto attempt = next++;
    if (attempt->second.credit_out > 0) abandon(attempt, false);
  }
  // The setbacks were most likely that worker's doing.
  for (Task& task : retries_) task = {task.piece};
  window_ = new_window();
}

void Home::check_deadlines() {
  for (auto next = attempts_.begin(); next != attempts_.end();) {
    const auto attempt = next++;
    const Attempt& own = attempt->second;
    const Duration silence = context_.runtime.now() - own.last_news;
    const Duration patience = context_.cluster.stretched(kPatience);
    if (own.credit_out == 0 || silence < patience * (1 << min(own.task.retries, kMaxDoublings)))
      continue;
    context_.runtime.warn("tile {} of job {} heard nothing for {:.1f} s, and starts again",
                          LogField("tile", own.task.piece.tile), LogField("job", own.ticket.job),
                          seconds(silence));
    abandon(attempt, true);
  }
}

}  // namespace ferry
