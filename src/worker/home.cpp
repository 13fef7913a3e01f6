#include "worker/home.h"

namespace ferry {
namespace {

constexpr size_t kAttemptsPerThread = 32;
constexpr uint64_t kPathsPerBundle = 128;

// An attempt that has credit out, and hears nothing for this long, has lost some. Retries double
// it.
constexpr Duration kPatience = 4s;
constexpr uint32_t kMaxDoublings = 4;

// Earlier passes are older, then earlier tiles. Sixteen bits are enough for kMaxSamples.
uint16_t age_of(uint32_t first_sample, uint32_t position, size_t tiles) {
  const uint32_t pass = first_sample <= 32 ? std::bit_width(first_sample) : 5 + first_sample / 32;
  return static_cast<uint16_t>(pass * 16 + size_t{position} * 16 / max<size_t>(tiles, 1));
}

}  // namespace

Home::Home(WorkerContext& context, const Stage& stage, FilmKeeper& keeper,
           std::function<void()> wake)
    : context_(context),
      stage_(stage),
      keeper_(keeper),
      wake_(std::move(wake)),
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
  const auto is_over = [&](JobId job) { return stage_.ready(job_number(job)) == nullptr; };
  for (auto next = attempts_.begin(); next != attempts_.end();) {
    const auto attempt = next++;
    const Unit& unit = attempt->second.unit;
    if (is_over(unit.job) || keeper_.progress(unit.job, unit.tile) >= attempt->second.end) {
      if (!attempt->second.committing) abandon(attempt, false);
    }
  }
  std::erase_if(setbacks_, [&](const auto& entry) { return is_over(entry.first.first); });
  // What the last job taught the window says nothing of the next.
  if (attempts_.empty() && next_units_.empty() && setbacks_.empty()) window_ = new_window();

  next_units_.clear();
  for (const JobId job : stage_.planned()) {
    if (const StagedJob* staged = stage_.ready(job_number(job))) plan_units(*staged);
  }
  commit_traced();
  if (!next_units_.empty()) wake_();
}

void Home::plan_units(const StagedJob& job) {
  std::map<std::pair<uint32_t, uint32_t>, uint32_t> unclaimed;  // (tile, first sample) to attempt.
  for (const auto& [number, attempt] : attempts_) {
    if (attempt.unit.job == job.id) unclaimed[{attempt.unit.tile, attempt.unit.first}] = number;
  }
  const std::span<const uint32_t> tiles = keeper_.own_tiles(job.id);
  const uint32_t tile_count = film_tiles(job.frame->shot).count();
  for (uint32_t position = 0; position < tiles.size(); ++position) {
    const uint32_t tile = tiles[position];
    uint32_t first = keeper_.progress(job.id, tile);
    while (auto entry = unclaimed.extract({tile, first})) first = attempts_.at(entry.mapped()).end;
    const auto setback = setbacks_.find({job.id, tile});
    const bool resting =
        setback != setbacks_.end() && context_.runtime.now() < setback->second.not_before;
    if (first < job.frame->shot.samples && tile < tile_count && !resting)
      next_units_.insert({job.id, first, position, tile});
  }
  // These do not follow on from any state here, so they could hold their buffers for ever.
  for (const auto& entry : unclaimed) {
    if (!attempts_.at(entry.second).committing) abandon(attempts_.find(entry.second), false);
  }
}

void Home::feed(RayInbox& inbox, size_t paths) {
  auto next = attempts_.begin();
  while (inbox.unstarted_paths() < paths) {
    while (next != attempts_.end() && !start_paths(next->second, inbox)) ++next;
    if (next != attempts_.end()) continue;
    if (credit_out_ >= window_.size()) return window_.note_full();
    Attempt* opened = open_attempt();
    if (opened == nullptr) return;
    next = attempts_.find(opened->ticket.attempt);
  }
}

Home::Attempt* Home::open_attempt() {
  if (next_units_.empty() || !keeper_.has_room()) return nullptr;
  const Unit unit = *next_units_.begin();
  const StagedJob* job = stage_.ready(job_number(unit.job));
  if (job == nullptr) return nullptr;
  const Shot& shot = job->frame->shot;
  const uint32_t channels = FilmLayout(shot.aovs).channel_count();
  const size_t buffers =
      context_.budget.units / 2 / (sizeof(Sum) * channels * kTileSide * kTileSide);
  if (attempts_.size() >= clamp<size_t>(buffers, 2, kAttemptsPerThread * context_.options.threads))
    return nullptr;

  next_units_.erase(next_units_.begin());
  const uint32_t end = unit_end(unit.first, shot.samples);
  if (end < shot.samples) next_units_.insert({unit.job, end, unit.position, unit.tile});

  const Standing& standing = context_.standing;
  const PixelRect rect = film_tiles(shot).rect(unit.tile);
  const auto found = setbacks_.find({unit.job, unit.tile});
  const Setback setback = found == setbacks_.end() ? Setback{} : found->second;
  const uint32_t number = next_attempt_++;
  return &(attempts_[number] = {
               .unit = unit,
               .ticket = {job_number(unit.job),
                          age_of(unit.first, unit.position, keeper_.own_tiles(unit.job).size()),
                          standing.number, standing.session, number},
               .end = end,
               .paths = static_cast<uint32_t>(rect.area()) * (end - unit.first),
               .credit_per_path = path_credit(0, shot.bounces),
               .sums = std::make_shared<TileSums>(rect, channels),
               .retries = setback.retries,
               .sheds = setback.sheds});
}

bool Home::start_paths(Attempt& attempt, RayInbox& inbox) {
  if (attempt.started == attempt.paths) return false;
  const auto room = [](uint64_t limit, uint64_t out) { return limit - min(limit, out); };
  // Each shedding halves the share of the window, until the unit is too small to fill any pool.
  const uint64_t share = window_.size() >> min(attempt.sheds, 16U);
  const uint64_t credit =
      min(room(window_.size(), credit_out_), room(max<uint64_t>(share, 1), attempt.credit_out));
  if (credit == 0) return false;

  const auto paths = static_cast<uint32_t>(
      min<uint64_t>(min(kPathsPerBundle, divide_up<uint64_t>(credit, attempt.credit_per_path)),
                    attempt.paths - attempt.started));
  inbox.add(attempt.ticket, {attempt.sums->rect(), attempt.unit.first,
                             attempt.end - attempt.unit.first, attempt.started, paths});
  if (attempt.credit_out == 0) attempt.last_news = context_.runtime.now();
  attempt.started += paths;
  attempt.credit_out += uint64_t{paths} * attempt.credit_per_path;
  credit_out_ += uint64_t{paths} * attempt.credit_per_path;
  return true;
}

bool Home::is_live(const Ticket& ticket) const {
  const auto attempt = attempts_.find(ticket.attempt);
  return attempt != attempts_.end() && attempt->second.ticket == ticket &&
         !attempt->second.is_traced();
}

void Home::receive(const Run& run) {
  if (run.kind == RunKind::kBusy || run.kind == RunKind::kShed) window_.note_busy(credit_out_);
  if (run.kind == RunKind::kBusy || !is_live(run.ticket)) return;
  const auto attempt = attempts_.find(run.ticket.attempt);
  if (run.kind == RunKind::kResults) return add_results_to(attempt, run.records);
  if (run.kind == RunKind::kShed) {
    context_.tallies[run.ticket.job].shed_paths += attempt->second.started;
    ++attempt->second.sheds;
  }
  abandon(attempt, true);
  review();
}

void Home::add_results_to(Attempts::iterator attempt, ByteView records) {
  Attempt& own = attempt->second;
  try {
    const uint64_t credit = add_results(records, *own.sums);
    if (credit > own.credit_out) throw BadInput("more credit came home than went out");
    own.credit_out -= credit;
    credit_out_ -= credit;
    window_.note_returned(credit);
  } catch (const BadInput& error) {
    context_.runtime.warn("abandoning an attempt at tile {}: {}", own.unit.tile, error.what());
    abandon(attempt, true);
    return review();
  }
  own.last_news = context_.runtime.now();
  if (own.is_traced()) commit_traced();
}

void Home::commit_traced() {
  for (auto& [number, attempt] : attempts_) {
    const TileStateName from{attempt.unit.job, attempt.unit.tile, attempt.unit.first};
    if (!attempt.is_traced() || attempt.committing || !keeper_.can_commit(from)) continue;
    attempt.committing = true;
    keeper_.commit(from, attempt.end, attempt.sums, [this, from, done = number] {
      attempts_.erase(done);
      setbacks_.erase({from.job, from.tile});
      commit_traced();
      wake_();
    });
  }
}

void Home::abandon(Attempts::iterator attempt, bool back_off) {
  const Attempt& own = attempt->second;
  FERRY_ASSERT(!own.committing);
  credit_out_ -= own.credit_out;
  context_.tallies[own.ticket.job].retried_paths += own.started;
  if (back_off) {
    Setback& setback = setbacks_[{own.unit.job, own.unit.tile}];
    setback.retries = max(setback.retries, own.retries + 1);
    setback.sheds = max(setback.sheds, own.sheds);
    setback.not_before = context_.runtime.now() + 25ms * (1 << min(own.retries, 6U));
  }
  attempts_.erase(attempt);
}

void Home::abandon_all() {
  for (auto next = attempts_.begin(); next != attempts_.end();) {
    const auto attempt = next++;
    if (attempt->second.credit_out > 0) abandon(attempt, false);
  }
  // The setbacks were most likely that worker's doing.
  setbacks_.clear();
  window_ = new_window();
}

void Home::check_deadlines() {
  for (auto next = attempts_.begin(); next != attempts_.end();) {
    const auto attempt = next++;
    const Attempt& own = attempt->second;
    const Duration silence = context_.runtime.now() - own.last_news;
    if (own.credit_out == 0 || silence < kPatience * (1 << min(own.retries, kMaxDoublings)))
      continue;
    context_.runtime.warn("tile {} of job {} heard nothing for {:.1f} s, and starts again",
                          own.unit.tile, job_number(own.unit.job), seconds(silence));
    abandon(attempt, true);
  }
}

}  // namespace ferry
