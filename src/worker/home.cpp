#include "worker/home.h"

namespace ferry {
namespace {

constexpr size_t kAttemptsPerThread = 128;
constexpr uint64_t kPathsPerBundle = 128;

// An attempt that has credit out, and hears nothing for this long, has lost some. Retries double
// it.
constexpr Duration kPatience = 4s;
constexpr uint32_t kMaxDoublings = 4;

}  // namespace

Home::Home(WorkerContext& context, const Stage& stage, FilmKeeper& keeper,
           std::function<void()> wake)
    : context_(context),
      stage_(stage),
      wake_(std::move(wake)),
      book_(context, stage, keeper, wake_),
      borrower_(context, stage, book_, wake_),
      window_(new_window()) {
  lifetime_.every(context.runtime, 250ms, [this] {
    check_deadlines();
    review();
  });
}

Window Home::new_window() const {
  return {context_.budget.rays / kTypicalRayBytes, context_.standing.crew.size()};
}

void Home::review() {
  book_.review();
  borrower_.review();
  for (auto next = attempts_.begin(); next != attempts_.end();) {
    const auto attempt = next++;
    if (!is_wanted(attempt->second.task.piece)) close(attempt);
  }
  std::erase_if(retries_, [&](const Task& task) { return !is_wanted(task.piece); });
  // What the last job taught the window says nothing of the next.
  if (stage_.planned().empty()) {
    window_ = new_window();
  } else {
    wake_();
  }
}

bool Home::is_wanted(const Piece& piece) const {
  return piece.keeper == context_.standing.number
             ? stage_.ready_by_id(piece.job) != nullptr && book_.wants(piece)
             : borrower_.is_wanted(piece);
}

void Home::feed(RayInbox& inbox, size_t paths, bool has_rays) {
  auto next = attempts_.begin();
  while (inbox.unstarted_paths() < paths) {
    while (next != attempts_.end() && !start_paths(next->second, inbox)) ++next;
    if (next != attempts_.end()) continue;
    if (credit_out_ >= window_.size()) return window_.note_full();
    Attempt* opened = open_attempt(has_rays);
    if (!has_rays) is_out_of_paths_ = opened == nullptr;
    if (opened == nullptr) return;
    next = attempts_.find(opened->ticket.attempt);
  }
}

// Retries go first, the oldest of them first, and then what is borrowed, since others wait for it.
std::optional<Home::Task> Home::next_task(bool has_rays) {
  const Instant now = context_.runtime.now();
  const auto retry = std::ranges::min_element(retries_, {}, [&](const Task& task) {
    return std::tuple(now < task.not_before, task.piece.job, task.piece.age);
  });
  if (retry != retries_.end() && now >= retry->not_before) {
    const Task task = *retry;
    retries_.erase(retry);
    return task;
  }
  if (attempts_.size() + retries_.size() >= kAttemptsPerThread * context_.options.threads)
    return std::nullopt;
  std::optional<Piece> piece = borrower_.take();
  if (!piece && (!has_rays || book_.next_rank().pass == 0)) piece = book_.take();
  if (!has_rays) borrower_.look_for_work(book_.next_rank());
  return piece ? std::optional(Task{*piece}) : std::nullopt;
}

Home::Attempt* Home::open_attempt(bool has_rays) {
  if (attempts_.size() >= 2 && sums_bytes_ >= context_.budget.units / 4) return nullptr;
  std::optional<Task> task = next_task(has_rays);
  while (task && !is_wanted(task->piece)) task = next_task(has_rays);
  if (!task) return nullptr;

  const Piece& piece = task->piece;
  const Shot& shot = stage_.ready_by_id(piece.job)->frame->shot;
  const Standing& standing = context_.standing;
  const uint32_t number = next_attempt_++;
  Attempt attempt{
      .task = *task,
      .ticket = {job_number(piece.job), piece.age, standing.number, standing.session, number},
      .samples = piece.samples(shot),
      .paths = piece.paths(shot),
      .credit_per_path = path_credit(0, shot.bounces),
      .sums = {piece.rect(shot), FilmLayout(shot.aovs).channel_count()}};
  sums_bytes_ += attempt.sums.sums().size_bytes();
  return &attempts_.emplace(number, std::move(attempt)).first->second;
}

bool Home::start_paths(Attempt& attempt, RayInbox& inbox) {
  if (attempt.started == attempt.paths) return false;
  const auto room = [](uint64_t limit, uint64_t out) { return limit - min(limit, out); };
  // Each shedding halves the share of the window, until the piece is too small to fill any pool.
  const uint64_t share = window_.size() >> min(attempt.task.sheds, 16U);
  const uint64_t credit =
      min(room(window_.size(), credit_out_), room(max<uint64_t>(share, 1), attempt.credit_out));
  if (credit == 0) return false;

  const auto paths = static_cast<uint32_t>(
      min<uint64_t>(min(kPathsPerBundle, divide_up<uint64_t>(credit, attempt.credit_per_path)),
                    attempt.paths - attempt.started));
  inbox.add(attempt.ticket, {attempt.sums.rect(), attempt.task.piece.first_sample, attempt.samples,
                             attempt.started, paths});
  if (attempt.credit_out == 0) attempt.last_news = context_.runtime.now();
  attempt.started += paths;
  attempt.credit_out += uint64_t{paths} * attempt.credit_per_path;
  credit_out_ += uint64_t{paths} * attempt.credit_per_path;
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
    context_.tallies[run.ticket.job].shed_paths += attempt->second.started;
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
  piece.keeper == context_.standing.number ? book_.add(piece, own.sums, own.rays)
                                           : borrower_.give_back(piece, own.sums, own.rays);
  context_.tallies[own.ticket.job].home_rays += own.rays;
  close(attempt);
}

void Home::abandon(Attempts::iterator attempt, bool back_off) {
  const Attempt& own = attempt->second;
  context_.tallies[own.ticket.job].retried_paths += own.started;
  Task& task = retries_.emplace_back(own.task);
  if (back_off) {
    const Duration rest = 25ms * (1 << min(task.retries++, 6U));
    task.not_before = context_.runtime.now() + rest;
    context_.runtime.after(rest, wake_);
  }
  close(attempt);
}

void Home::close(Attempts::iterator attempt) {
  credit_out_ -= attempt->second.credit_out;
  sums_bytes_ -= attempt->second.sums.sums().size_bytes();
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
    const Duration patience = context_.standing.stretched(kPatience);
    if (own.credit_out == 0 || silence < patience * (1 << min(own.task.retries, kMaxDoublings)))
      continue;
    context_.runtime.warn("tile {} of job {} heard nothing for {:.1f} s, and starts again",
                          LogField("tile", own.task.piece.tile), LogField("job", own.ticket.job),
                          seconds(silence));
    abandon(attempt, true);
  }
}

}  // namespace ferry
