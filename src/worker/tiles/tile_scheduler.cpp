#include "worker/tiles/tile_scheduler.h"

#include "store/byte_stream.h"
#include "worker/inbox/bundle.h"
#include "worker/tiles/pool_share.h"

namespace ferry {
namespace {

// A piece takes tens of milliseconds: enough to be worth a message, but little to lose or wait for.
constexpr uint64_t kPathsInAPiece = 4096;
constexpr uint64_t kRaysInAPath = 16;
constexpr size_t kUnitsPerThread = 64;
constexpr int kMaxPiecesInASteal = 64;
// The shelf has the part of the units' memory that open units, the home and the disk leave.
constexpr uint64_t kShelfShare = 6;
constexpr uint64_t kLeastShelfBytes = 128 * kKilobyte;
// Long enough for a thief to load a job that starts again, and claim the pieces that it had.
constexpr Duration kReservation = 1s;

// A stolen piece is overdue after this many times the usual time for a piece, as measured on stolen
// pieces, on the taker's own and on the keeper's own. Each speculation doubles the wait.
constexpr int kLateness = 3;
constexpr Duration kFirstStolenTime = 500ms;
constexpr Duration kLeastStolenTime = 80ms;
constexpr Duration kMostStolenTime = 4s;

}  // namespace

TileScheduler::TileScheduler(const WorkerContext& context, JobStats& stats, const JobLoader& loader,
                             FilmKeeper& keeper, std::function<void()> wake)
    : context_(context),
      stats_(stats),
      loader_(loader),
      keeper_(keeper),
      wake_(std::move(wake)),
      stolen_time_(kFirstStolenTime) {}

void TileScheduler::review() {
  shelve_units_of_stopped_jobs();
  next_units_.clear();
  for (const JobId job : loader_.planned()) {
    if (const LoadedJob* loaded = loader_.ready(job_number(job))) plan_units(*loaded);
  }
  const Duration elapsed = context_.runtime.now() - last_review_;
  last_review_ += elapsed;
  const std::vector<uint32_t>& lineup = context_.cluster.lineup;
  for (auto& [from, unit] : units_) {
    // The rays of a job that is not first queue behind others everywhere, so its pieces age at an
    // eighth of the rate. Otherwise most of them would be overdue by the time that the job is
    // first.
    const bool is_first = !lineup.empty() && lineup.front() == job_number(from.job);
    for (Slot& slot : unit.slots) {
      if (!is_first) slot.given_at += std::min(elapsed, last_review_ - slot.given_at) * 7 / 8;
      const bool is_lost = context_.cluster.address_of(slot.thief) == nullptr;
      if (is_lost && !slot.is_here && !slot.is_done) slot = {.former = slot.former};
    }
  }
  commit_traced();
}

void TileScheduler::shelve_units_of_stopped_jobs() {
  for (auto next = units_.begin(); next != units_.end();) {
    const auto entry = next++;
    if (entry->second.committing || loader_.ready_by_id(entry->first.job) != nullptr) continue;
    std::vector<Slot>& slots = entry->second.slots;
    for (Slot& slot : slots) {
      const WorkerNumber home = slot.is_here ? context_.cluster.number : slot.thief;
      slot = {.is_done = slot.is_done, .former = slot.times_given > 0 ? home : slot.former};
    }
    // A unit with no finished piece is worth the least.
    shelf_.insert(std::ranges::any_of(slots, &Slot::is_done) ? shelf_.end() : shelf_.begin(),
                  std::move(*entry));
    units_.erase(entry);
  }
  const auto bytes_of_sums = [](const auto& entry) {
    return entry.second.sums->sums().size_bytes();
  };
  uint64_t bytes = 0;
  for (const auto& entry : shelf_) bytes += bytes_of_sums(entry);
  for (; bytes > max(context_.budget.units / kShelfShare, kLeastShelfBytes); shelf_.pop_front()) {
    bytes -= bytes_of_sums(shelf_.front());
    count_as_discarded(shelf_.front().first, shelf_.front().second);
  }
}

void TileScheduler::count_as_discarded(const TileStateName& from, const Unit& unit) {
  uint64_t rows = 0;
  for (uint32_t index = 0; index < unit.slots.size(); ++index)
    rows += unit.slots[index].is_done ? unit.rows_of(index) : 0;
  stats_.count_discarded(job_number(from.job),
                         rows * unit.sums->rect().width() * (unit.end - from.samples));
}

void TileScheduler::count_as_discarded(const Piece& piece) {
  const LoadedJob* job = loader_.ready_by_id(piece.job);
  if (job != nullptr && piece.is_part_of(job->frame->shot))
    stats_.count_discarded(job_number(piece.job), piece.paths(job->frame->shot));
}

void TileScheduler::plan_units(const LoadedJob& job) {
  const auto is_its_own = [&](const auto& entry) { return entry.first.job == job.id; };
  for (auto& entry : shelf_) {
    if (!is_its_own(entry)) continue;
    entry.second.reserved_until = context_.runtime.now() + context_.cluster.stretched(kReservation);
    units_.insert(entry);
  }
  std::erase_if(shelf_, is_its_own);

  const Shot& shot = job.frame->shot;
  const std::span<const uint32_t> tiles = keeper_.own_tiles(job.id);
  std::set<TileStateName> in_line;
  for (uint32_t position = 0; position < tiles.size(); ++position) {
    TileStateName next{job.id, tiles[position], keeper_.progress(job.id, tiles[position])};
    const pb::TilePlan::Yield yield = keeper_.yield_of(job.id, next.tile);
    for (; units_.contains(next); next.samples = units_.at(next).end) {
      in_line.insert(next);
      units_.at(next).is_hurried = yield == pb::TilePlan::HURRY;
    }
    if (yield != pb::TilePlan::KEEP) continue;
    if (next.samples < shot.samples && next.tile < film_tiles(shot.window()).count()) {
      next_units_.insert(
          {{job.id, pass_of(next.samples, shot.samples)}, position, next.tile, next.samples});
    }
  }
  // Drop the units that do not follow on from any state here. They could never be committed.
  std::erase_if(units_, [&](const auto& entry) {
    const auto& [from, unit] = entry;
    if (from.job != job.id || unit.committing || in_line.contains(from)) return false;
    count_as_discarded(from, unit);
    return true;
  });
}

void TileScheduler::describe(JobId job, pb::JobReport& report) const {
  const auto is_its_own = [&](const auto& entry) { return entry.first.job == job; };
  const bool is_ready = loader_.ready_by_id(job) != nullptr;
  report.set_opens_units(is_ready || std::ranges::any_of(shelf_, is_its_own));
  if (!is_ready) return;
  const TileStore& store = keeper_.store();
  for (const uint32_t tile : keeper_.own_tiles(job)) {
    if (keeper_.yield_of(job, tile) == pb::TilePlan::KEEP) continue;
    if (units_.lower_bound({job, tile}) == units_.lower_bound({job, tile + 1}) &&
        store.highest_synced(job, tile) == store.highest(job, tile))
      report.add_yielded_tiles(tile);
  }
}

void TileScheduler::commit_traced() {
  for (auto& [from, unit] : units_) {
    if (unit.committing || !std::ranges::all_of(unit.slots, &Slot::is_done) ||
        !keeper_.can_commit(from)) {
      continue;
    }
    unit.committing = true;
    keeper_.commit(from, unit.end, unit.sums, [this, done = from] {
      units_.erase(done);
      commit_traced();
      wake_();
    });
  }
}

std::optional<Piece> TileScheduler::take(JobId job) { return give(own_home(), {job}); }

uint32_t TileScheduler::next_pass(JobId job) const {
  const std::optional<Choice> choice = choose(own_home(), {job});
  return choice ? choice->rank.pass : kNoPass;
}

uint64_t TileScheduler::paths_left(JobId job) const {
  const LoadedJob* loaded = loader_.ready_by_id(job);
  if (loaded == nullptr) return 0;
  const uint32_t samples = loaded->frame->shot.samples;
  uint64_t left = 0;
  for (const NextUnit& next : next_units_) left += next.rank.job == job ? samples - next.first : 0;
  return left * kTileSide * kTileSide;
}

float TileScheduler::share_left(JobId job) const {
  const LoadedJob* loaded = loader_.ready_by_id(job);
  if (loaded == nullptr) return 0;
  const uint64_t all =
      keeper_.own_tiles(job).size() * loaded->frame->shot.samples * kTileSide * kTileSide;
  return static_cast<float>(paths_left(job)) / static_cast<float>(max<uint64_t>(all, 1));
}

Wait TileScheduler::cause_of_waiting() const {
  if (next_units_.empty()) return Wait::kForRays;
  if (!keeper_.has_room()) return Wait::kForKeepers;
  uint64_t bytes = 0;
  size_t committing = 0;
  for (const auto& [from, unit] : units_) {
    bytes += unit.bytes;
    committing += unit.committing ? 1 : 0;
  }
  const bool are_many = is_crowded(kUnitsPerThread * context_.options.threads, units_.size());
  if (!are_many && !is_crowded(context_.budget.units / 4, bytes)) return Wait::kForRays;
  if (2 * committing > units_.size()) return Wait::kForKeepers;
  return are_many ? Wait::kForPieces : Wait::kForMemory;
}

pb::Response TileScheduler::serve(const pb::Steal& request) {
  pb::Response response;
  const auto thief = static_cast<WorkerNumber>(request.thief());
  const LoadedJob* job = loader_.ready_by_id(request.job());
  if (job == nullptr || context_.cluster.address_of(thief) == nullptr ||
      thief == context_.cluster.number) {
    return response;
  }
  for (const pb::Piece& claim : request.claims()) {
    if (claim.job() != job->id || response.pieces_size() == kMaxPiecesInASteal) break;
    if (const auto piece = give_claimed(thief, Piece::from(claim, context_.cluster.number)))
      piece->write(*response.add_pieces());
  }
  if (!request.claims().empty()) return response;
  const bool is_behind = share_left(job->id) > request.share_left();
  const WorkRank bound{job->id, is_behind ? kNoPass : request.before_pass()};
  for (uint32_t paths = 0;
       paths < request.paths() && response.pieces_size() < kMaxPiecesInASteal;) {
    const std::optional<Piece> piece = give({thief, 1ms * request.piece_milliseconds()}, bound);
    if (!piece) break;
    piece->write(*response.add_pieces());
    paths += piece->paths(job->frame->shot);
  }
  return response;
}

std::optional<TileScheduler::Choice> TileScheduler::choose(Taker taker, WorkRank bound) const {
  std::optional<Choice> best;
  const auto consider = [&](const Choice& choice) {
    if (choice.rank >= bound) return;
    if (!best || std::tie(choice.rank, choice.preference) < std::tie(best->rank, best->preference))
      best = choice;
  };
  for (const auto& [from, unit] : units_) {
    if (from.job != bound.job) continue;
    for (uint32_t index = 0; index < unit.slots.size(); ++index) {
      if (unit.slots[index].is_done) continue;
      if (unit.slots[index].times_given == 0) {
        if (is_reserved(unit, unit.slots[index], taker.number)) continue;
        const bool is_its_own = unit.opened_by == taker.number;
        consider({unit.rank, is_its_own ? Preference::kItsOwnUnit : Preference::kAnothersUnit, from,
                  index});
        break;
      }
      if (is_overdue(unit, unit.slots[index], taker))
        consider({unit.rank, Preference::kSpeculation, from, index});
    }
  }
  const auto next = next_units_.lower_bound({{bound.job, 0}});
  if (next != next_units_.end() && next->rank < bound && has_room_for(bound.job))
    consider({next->rank, Preference::kNewUnit});
  return best;
}

bool TileScheduler::is_reserved(const Unit& unit, const Slot& slot, WorkerNumber taker) const {
  return slot.former != kNoWorker && slot.former != taker &&
         context_.runtime.now() < unit.reserved_until &&
         context_.cluster.address_of(slot.former) != nullptr;
}

bool TileScheduler::is_overdue(const Unit& unit, const Slot& slot, Taker taker) const {
  // The keeper's own home retries its losses by itself, and a second worker would only wait for the
  // same servers. But a straggler is raced at once, and is no measure of a piece's time.
  if (slot.is_here && (!unit.is_hurried || taker.number == context_.cluster.number)) return false;
  if (slot.is_here && slot.times_given == 1) return true;
  if (slot.thief == taker.number) return false;
  const Duration usual =
      std::max({stolen_time_, taker.piece_time, unit.is_hurried ? Duration{} : own_piece_time_});
  const Duration patience = backed_off(kLateness * usual, slot.times_given - 1);
  return context_.runtime.now() - slot.given_at >= patience;
}

bool TileScheduler::has_room_for(JobId job) const {
  const LoadedJob* loaded = loader_.ready_by_id(job);
  if (loaded == nullptr || !keeper_.has_room()) return false;
  PoolUse count{0, units_.size()};
  PoolUse bytes;
  for (const auto& [from, unit] : units_) {
    bytes.all += unit.bytes;
    if (from.job != job) continue;
    bytes.own += unit.bytes;
    ++count.own;
  }
  const bool is_half_full = 2 * count.all >= kUnitsPerThread * context_.options.threads ||
                            2 * bytes.all >= context_.budget.units / 4;
  if (is_half_full && must_leave_room_for_the_first(job)) return false;
  // Jobs that are behind this one may take each unit's room as it comes free.
  if (count.own == 0 && has_a_unit_of_a_job_behind(job) &&
      bytes.all < max(context_.budget.units / 2, 2 * MemoryBudget::kMostPieceBytes)) {
    return true;
  }
  const size_t jobs = context_.cluster.lineup.size();
  // Other jobs may have filled the room before this one came first, and their units now end slowly.
  const bool is_first = jobs > 0 && context_.cluster.lineup.front() == job_number(job);
  // A job's own memory has room for one unit, however large. See MemoryBudget::film_bytes.
  const auto fits = [&] {
    const uint64_t tile = MemoryBudget::tile_bytes(loaded->frame->shot, loaded->frame->film);
    return count.own == 0 ||
           bytes.own + tile <= max(context_.budget.units, 2 * MemoryBudget::kMostPieceBytes);
  };
  return (units_.size() < (is_first && count.own < 2 ? 4 : 2) && fits()) ||
         (room_or_footing(kUnitsPerThread * context_.options.threads, count, jobs) > 0 &&
          room_or_footing(context_.budget.units / 4, bytes, jobs) > 0);
}

// A small keeper has room for only a few units. Thieves ask for later jobs as soon as one is free,
// and could keep the first job in line from ever having one.
bool TileScheduler::must_leave_room_for_the_first(JobId job) const {
  const std::vector<uint32_t>& lineup = context_.cluster.lineup;
  const LoadedJob* first = lineup.empty() ? nullptr : loader_.ready(lineup.front());
  if (first == nullptr || first->id == job) return false;
  const auto open = units_.lower_bound({first->id});
  const auto next = next_units_.lower_bound({{first->id, 0}});
  return (open == units_.end() || open->first.job != first->id) && next != next_units_.end() &&
         next->rank.job == first->id;
}

bool TileScheduler::has_a_unit_of_a_job_behind(JobId job) const {
  const std::vector<uint32_t>& lineup = context_.cluster.lineup;
  const auto place = std::ranges::find(lineup, job_number(job));
  return std::ranges::any_of(units_, [&](const auto& entry) {
    return std::find(place, lineup.end(), job_number(entry.first.job)) != lineup.end();
  });
}

std::optional<Piece> TileScheduler::give(Taker taker, WorkRank bound) {
  std::optional<Choice> choice = choose(taker, bound);
  if (!choice) return std::nullopt;
  if (choice->preference == Preference::kNewUnit) {
    const NextUnit next = next_units_.extract(unit_to_open(taker.number, choice->rank)).value();
    choice->unit = open(next, taker.number);
    // A tile that has lost a state is traced again, and may reach a unit that is still committing.
    const Slot& first = units_.at(choice->unit).slots.front();
    if (first.times_given > 0 || first.is_done) return give(taker, bound);
  }
  return hand_out(choice->unit, choice->slot, taker.number);
}

// The tile's units are opened up to the piece's. Those before it are nobody's own, so they are the
// last to be chosen, and their former tracers have time to claim them.
std::optional<Piece> TileScheduler::give_claimed(WorkerNumber thief, const Piece& piece) {
  const TileStateName from{piece.job, piece.tile, piece.first_sample};
  while (!units_.contains(from) && has_room_for(piece.job)) {
    const auto next = std::ranges::find_if(next_units_, [&](const NextUnit& unit) {
      return unit.rank.job == piece.job && unit.tile == piece.tile;
    });
    if (next == next_units_.end() || next->first > piece.first_sample) break;
    const NextUnit unit = next_units_.extract(next).value();
    open(unit, unit.first == piece.first_sample ? thief : kNoWorker);
  }
  if (!wants(piece)) return std::nullopt;
  const uint32_t index = piece.top / units_.at(from).rows_in_a_piece;
  if (units_.at(from).slots[index].times_given > 0) return std::nullopt;
  return hand_out(from, index, thief);
}

Piece TileScheduler::hand_out(const TileStateName& from, uint32_t index, WorkerNumber taker) {
  Unit& unit = units_.at(from);
  Slot& slot = unit.slots[index];
  const WorkerNumber self = context_.cluster.number;
  FERRY_ASSERT(!slot.is_done && !unit.committing && (taker != self || !slot.is_here));
  if (taker == self) {
    slot.is_here = true;
  } else {
    slot.thief = taker;
  }
  slot.given_at = context_.runtime.now();
  const uint32_t top = index * unit.rows_in_a_piece;
  const uint32_t rows = unit.rows_of(index);
  const uint64_t paths = uint64_t{rows} * unit.sums->rect().width() * (unit.end - from.samples);
  JobCounters& counters = stats_.counters(job_number(from.job));
  if (taker != self) counters.stolen_paths += paths;
  if (slot.times_given++ > 0) counters.speculated_paths += paths;
  return Piece{from.job, from.tile, from.samples, top, rows, unit.age, self};
}

// As in a work-stealing deque, the home takes tiles from the front and thieves take them from the
// back. Each thief keeps to the tiles that it has begun.
std::set<TileScheduler::NextUnit>::const_iterator TileScheduler::unit_to_open(WorkerNumber taker,
                                                                              WorkRank rank) const {
  const auto front = next_units_.lower_bound({rank});
  if (taker == context_.cluster.number) return front;
  const auto back = std::prev(next_units_.lower_bound({{rank.job, rank.pass + 1}}));
  for (auto next = back; next != front; --next) {
    const auto before = units_.lower_bound({rank.job, next->tile});
    if (before == units_.end() || before->first.job != rank.job ||
        before->first.tile != next->tile || before->second.opened_by == taker) {
      return next;
    }
  }
  return back;
}

TileStateName TileScheduler::open(const NextUnit& next, WorkerNumber taker) {
  const JobId job = next.rank.job;
  const Frame& frame = *loader_.ready_by_id(job)->frame;
  const Shot& shot = frame.shot;
  const uint32_t end = unit_end(next.first, shot.samples);
  if (end < shot.samples)
    next_units_.insert({{job, pass_of(end, shot.samples)}, next.position, next.tile, end});

  // A small worker cuts smaller pieces, so that a piece's rays fit in its memory. Its sums must fit
  // in that of any home, and of each tracer that its rays come to.
  const PixelRect rect = film_tiles(shot.window()).rect(next.tile);
  const uint64_t paths =
      min(kPathsInAPiece, context_.budget.rays / kTypicalRayBytes / kRaysInAPath);
  const uint64_t pixels =
      min<uint64_t>(paths / (end - next.first),
                    MemoryBudget::kMostPieceBytes / sizeof(Sum) / frame.film.channel_count());
  const auto rows = static_cast<uint32_t>(clamp<uint64_t>(pixels / rect.width(), 1, rect.height()));
  const size_t tiles = max<size_t>(keeper_.own_tiles(job).size(), next.position + 1);
  const TileStateName from{job, next.tile, next.first};
  units_.try_emplace(
      from, Unit{.rank = next.rank,
                 .bytes = frame.film.pixel_bytes() * kTileSide * kTileSide,
                 .age = static_cast<uint16_t>(size_t{next.rank.pass} * kAgesInAPass +
                                              size_t{next.position} * kAgesInAPass / tiles),
                 .end = end,
                 .rows_in_a_piece = rows,
                 .opened_by = taker,
                 .sums = std::make_shared<TileSums>(rect, frame.film),
                 .slots = std::vector<Slot>(divide_up(rect.height(), rows))});
  return from;
}

// A piece that another keeper or an earlier session cut is accepted if it has the same rows.
bool TileScheduler::wants(const Piece& piece) const {
  const auto found = units_.find({piece.job, piece.tile, piece.first_sample});
  if (found == units_.end()) return false;
  const Unit& unit = found->second;
  const uint32_t height = unit.sums->rect().height();
  return piece.top < height && piece.top % unit.rows_in_a_piece == 0 &&
         piece.rows == min(unit.rows_in_a_piece, height - piece.top) &&
         !unit.slots[piece.top / unit.rows_in_a_piece].is_done;
}

void TileScheduler::add(const Piece& piece, const TileSums& sums) {
  if (!wants(piece)) return count_as_discarded(piece);
  Unit& unit = units_.at({piece.job, piece.tile, piece.first_sample});
  unit.slots[piece.top / unit.rows_in_a_piece].is_done = true;
  unit.sums->add(sums);
  commit_traced();
}

void TileScheduler::receive(const pb::TracedPiece& traced) {
  const Piece piece = Piece::from(traced.piece(), context_.cluster.number);
  const LoadedJob* job = loader_.ready_by_id(piece.job);
  if (job == nullptr || !wants(piece)) return count_as_discarded(piece);
  const Unit& unit = units_.at({piece.job, piece.tile, piece.first_sample});
  TileSums sums(piece.rect(job->frame->shot), job->frame->film);
  ByteReader reader(bytes_of(traced.sums()));
  add_tile(reader, sums);
  if (!reader.empty()) throw BadInput("a piece's sums have the wrong size");

  const Slot& slot = unit.slots[piece.top / unit.rows_in_a_piece];
  if (slot.times_given > 0) {
    // The average rises faster than it falls, since speculation that begins too soon is wasted.
    const Duration out = context_.runtime.now() - slot.given_at;
    stolen_time_ = std::clamp(stolen_time_ + (out - stolen_time_) / (out > stolen_time_ ? 2 : 4),
                              kLeastStolenTime, kMostStolenTime);
  }
  add(piece, sums);
}

}  // namespace ferry
