#include "worker/tiles/tile_scheduler.h"

#include "store/byte_stream.h"
#include "worker/inbox/bundle.h"
#include "worker/tiles/pool_share.h"

namespace ferry {
namespace {

constexpr uint64_t kRaysInAPath = 16;
constexpr size_t kUnitsPerThread = 64;
constexpr int kMaxPiecesInASteal = 64;
// The shelf has the part of the units' memory that open units, the home and the disk leave.
constexpr uint64_t kShelfShare = 6;
constexpr uint64_t kLeastShelfBytes = 128 * kKilobyte;
// Long enough for a thief to load a job that starts again, and claim the pieces that it had.
constexpr Duration kReservation = 1s;
constexpr float kShareToPutOffClaims = 0.8F;
// A thief that has had a piece for this long is asked whether it still does.
constexpr Duration kTimeToCheckOnAThief = 1s;

}  // namespace

TileScheduler::TileScheduler(const WorkerContext& context, JobStats& stats, const JobLoader& loader,
                             FilmKeeper& keeper, std::function<void()> wake)
    : context_(context), stats_(stats), loader_(loader), keeper_(keeper), wake_(std::move(wake)) {}

void TileScheduler::review() {
  shelve_units_of_stopped_jobs();
  std::erase_if(patches_,
                [&](const auto& entry) { return loader_.ready_by_id(entry.first) == nullptr; });
  for (const JobId job : loader_.planned()) {
    if (const LoadedJob* loaded = loader_.ready(job_number(job))) plan_units(*loaded);
  }
  for (auto& [from, unit] : units_) {
    for (Slot& slot : unit.slots) {
      if (slot.is_done || slot.thief == kNoWorker) continue;
      if (context_.cluster.address_of(slot.thief) == nullptr) {
        slot.thief = kNoWorker;
      } else if (context_.runtime.now() - slot.seen_at >= kTimeToCheckOnAThief &&
                 !loader_.is_held(job_number(from.job))) {
        check_on(slot.thief);
      }
    }
  }
  commit_traced();
}

// The answer follows any result that the thief has sent. One that does not answer is asked again,
// until the leader takes it out.
void TileScheduler::check_on(WorkerNumber thief) {
  if (!being_checked_.insert(thief).second) return;
  pb::Request request;
  request.set_list_stolen(context_.cluster.number);
  context_.endpoint.call(*context_.cluster.address_of(thief), std::move(request), kSlowCallTimeout,
                         [this, thief, now = context_.runtime.now()](const pb::Response& listing) {
                           being_checked_.erase(thief);
                           if (listing.error().empty()) free_the_unlisted(thief, now, listing);
                         });
}

void TileScheduler::free_the_unlisted(WorkerNumber thief, Instant asked_at,
                                      const pb::Response& listing) {
  for (const pb::Piece& piece : listing.pieces()) {
    const auto unit = units_.find({piece.job(), piece.tile(), piece.first_sample()});
    Slot* slot =
        unit == units_.end() ? nullptr : unit->second.slots.find(piece.top(), piece.rows());
    if (slot != nullptr && slot->thief == thief) slot->seen_at = context_.runtime.now();
  }
  for (auto& [from, unit] : units_) {
    for (Slot& slot : unit.slots) {
      if (slot.thief == thief && slot.seen_at < asked_at) slot.thief = kNoWorker;
    }
  }
  wake_();
}

void TileScheduler::shelve_units_of_stopped_jobs() {
  for (auto next = units_.begin(); next != units_.end();) {
    const auto entry = next++;
    if (entry->second.committing || loader_.ready_by_id(entry->first.job) != nullptr) continue;
    Slots& slots = entry->second.slots;
    for (Slot& slot : slots) {
      if (!slot.is_free()) slot.former = slot.is_here ? context_.cluster.number : slot.thief;
      slot.is_here = false;
      slot.thief = kNoWorker;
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
  for (const Slot& slot : unit.slots) rows += slot.is_done ? slot.rows : 0;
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

  std::vector<uint32_t> tiles = keeper_.take_tiles_to_review(job.id);
  const uint64_t listing = keeper_.listing_of(job.id);
  if (!patches_.contains(job.id) || patches_.at(job.id).listing != listing) {
    const std::span<const uint32_t> own = keeper_.own_tiles(job.id);
    const PieceSize size = patches_.contains(job.id) ? patches_.at(job.id).piece_size : PieceSize();
    patches_.insert_or_assign(job.id, Patch{listing, {own, job.frame->shot.samples}, {}, size});
    tiles.assign(own.begin(), own.end());
  }
  for (const auto& [from, unit] : units_) {
    if (from.job == job.id) tiles.push_back(from.tile);
  }
  for (const uint32_t tile : tiles) plan_tile(job, tile);
}

// Drops the units that do not follow on from any state here, since they could never be committed.
void TileScheduler::plan_tile(const LoadedJob& job, uint32_t tile) {
  const Shot& shot = job.frame->shot;
  Patch& patch = patches_.at(job.id);
  const bool is_own = patch.next.has_tile(tile) && tile < film_tiles(shot.window()).count();
  const pb::TilePlan::Yield yield = keeper_.yield_of(job.id, tile);
  uint32_t first = is_own ? keeper_.progress(job.id, tile) : shot.samples;
  const auto end = units_.upper_bound({job.id, tile, UINT32_MAX});
  for (auto next = units_.lower_bound({job.id, tile}); next != end;) {
    const auto entry = next++;
    auto& [from, unit] = *entry;
    if (from.samples == first) {
      first = unit.end;
      unit.is_hurried = yield == pb::TilePlan::HURRY;
    } else if (!unit.committing) {
      count_as_discarded(from, unit);
      units_.erase(entry);
    }
  }
  if (!is_own) return;
  if (yield == pb::TilePlan::KEEP) {
    patch.yielding.erase(tile);
    patch.next.set_first(tile, first);
  } else {
    patch.yielding.insert(tile);
    patch.next.set_first(tile, shot.samples);
  }
}

const NextUnits::Next* TileScheduler::next_unit(JobId job) const {
  const auto patch = patches_.find(job);
  if (patch == patches_.end() || patch->second.next.in_order().empty()) return nullptr;
  return &*patch->second.next.in_order().begin();
}

void TileScheduler::describe(JobId job, pb::JobReport& report) const {
  const auto is_its_own = [&](const auto& entry) { return entry.first.job == job; };
  const bool is_ready = loader_.ready_by_id(job) != nullptr && !loader_.is_held(job_number(job));
  report.set_opens_units(is_ready || std::ranges::any_of(units_, is_its_own) ||
                         std::ranges::any_of(shelf_, is_its_own));
  if (!is_ready || !patches_.contains(job)) return;
  const TileStore& store = keeper_.store();
  for (const uint32_t tile : patches_.at(job).yielding) {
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

std::optional<Piece> TileScheduler::take(JobId job) { return give(context_.cluster.number, {job}); }

uint32_t TileScheduler::next_pass(JobId job) const {
  const std::optional<Choice> choice = choose(context_.cluster.number, {job});
  return choice ? choice->rank.pass : kNoPass;
}

uint64_t TileScheduler::paths_left(JobId job) const {
  const auto patch = patches_.find(job);
  return patch == patches_.end() ? 0 : patch->second.next.samples_left() * kTileSide * kTileSide;
}

float TileScheduler::share_left(JobId job) const {
  const LoadedJob* loaded = loader_.ready_by_id(job);
  if (loaded == nullptr) return 0;
  const uint64_t all =
      keeper_.own_tiles(job).size() * loaded->frame->shot.samples * kTileSide * kTileSide;
  return static_cast<float>(paths_left(job)) / static_cast<float>(max<uint64_t>(all, 1));
}

Wait TileScheduler::cause_of_waiting() const {
  if (std::ranges::none_of(patches_, [&](const auto& entry) { return next_unit(entry.first); }))
    return Wait::kForRays;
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
  if (context_.cluster.address_of(thief) == nullptr || thief == context_.cluster.number)
    return response;
  if (!request.claims().empty()) return serve_claims(request);
  const LoadedJob* job = loader_.ready_by_id(request.job());
  if (job == nullptr) return response;
  const bool is_behind = share_left(job->id) > request.share_left();
  const WorkRank bound{job->id, is_behind ? kNoPass : request.before_pass()};
  const uint64_t wanted =
      min<uint64_t>(request.paths(), max(request.threads(), 1U) * paths_in_a_piece(job->id) / 2);
  for (uint64_t paths = 0; paths < wanted && response.pieces_size() < kMaxPiecesInASteal;) {
    const std::optional<Piece> piece = give(thief, bound);
    if (!piece) break;
    piece->write(*response.add_pieces());
    paths += piece->paths(job->frame->shot);
  }
  response.set_has_nothing_to_give(next_unit(job->id) == nullptr);
  return response;
}

// A keeper that is still loading the job puts claims off. So does one that is well ahead of the
// thief, unless the thief has left their pass.
pb::Response TileScheduler::serve_claims(const pb::Steal& request) {
  pb::Response response;
  response.set_tiles_left(request.claims_size());
  const LoadedJob* job = loader_.ready_by_id(request.job());
  if (job == nullptr || !patches_.contains(job->id)) return response;
  patches_.at(job->id).is_claimed = true;
  const uint32_t pass = pass_of(request.claims(0).first_sample(), job->frame->shot.samples);
  if (pass >= request.before_pass() &&
      share_left(job->id) < kShareToPutOffClaims * request.share_left())
    return response;
  response.clear_tiles_left();
  const auto thief = static_cast<WorkerNumber>(request.thief());
  for (const pb::Piece& claim : request.claims()) {
    if (claim.job() != request.job() || response.pieces_size() == kMaxPiecesInASteal) break;
    if (const auto piece = give_claimed(thief, Piece::from(claim, context_.cluster.number)))
      piece->write(*response.add_pieces());
  }
  return response;
}

std::optional<TileScheduler::Choice> TileScheduler::choose(WorkerNumber taker,
                                                           WorkRank bound) const {
  std::optional<Choice> best;
  const auto consider = [&](const Choice& choice) {
    if (choice.rank >= bound) return;
    if (!best || std::tie(choice.rank, choice.preference) < std::tie(best->rank, best->preference))
      best = choice;
  };
  for (const auto& [from, unit] : units_) {
    if (from.job != bound.job) continue;
    for (const Slot& slot : unit.slots) {
      if (slot.is_free() && !is_reserved(unit, slot, taker)) {
        const bool is_its_own = unit.opened_by == taker;
        consider({unit.rank, is_its_own ? Preference::kItsOwnUnit : Preference::kAnothersUnit, from,
                  slot.top});
        break;
      }
      if (may_be_raced(unit, slot, taker))
        consider({unit.rank, Preference::kSpeculation, from, slot.top});
    }
  }
  const NextUnits::Next* next = next_unit(bound.job);
  if (next != nullptr && next->pass < bound.pass && has_room_for(bound.job))
    consider({{bound.job, next->pass}, Preference::kNewUnit});
  return best;
}

bool TileScheduler::is_reserved(const Unit& unit, const Slot& slot, WorkerNumber taker) const {
  return slot.former != kNoWorker && slot.former != taker &&
         context_.runtime.now() < unit.reserved_until &&
         context_.cluster.address_of(slot.former) != nullptr;
}

// A piece that is slow on a sound worker waits for other workers' rays or pages, as it would
// anywhere.
bool TileScheduler::may_be_raced(const Unit& unit, const Slot& slot, WorkerNumber taker) const {
  const ClusterView& cluster = context_.cluster;
  if (slot.is_done || (slot.is_here && (!unit.is_hurried || taker == cluster.number))) return false;
  if (slot.thief == kNoWorker) return slot.is_here;
  return cluster.is_relieved(slot.thief) && !cluster.is_relieved(taker);
}

void TileScheduler::note_turn(JobId job, size_t started, uint64_t casts, Duration time) {
  if (patches_.contains(job)) patches_.at(job).piece_size.note(started, casts, time);
}

uint64_t TileScheduler::paths_in_a_piece(JobId job) const {
  return (patches_.contains(job) ? patches_.at(job).piece_size : PieceSize())
      .paths(paths_left(job));
}

bool TileScheduler::has_room_for(JobId job) const {
  const LoadedJob* loaded = loader_.ready_by_id(job);
  if (loaded == nullptr || loader_.is_held(job_number(job)) || !keeper_.has_room()) return false;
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
  return (open == units_.end() || open->first.job != first->id) && next_unit(first->id) != nullptr;
}

bool TileScheduler::has_a_unit_of_a_job_behind(JobId job) const {
  const std::vector<uint32_t>& lineup = context_.cluster.lineup;
  const auto place = std::ranges::find(lineup, job_number(job));
  return std::ranges::any_of(units_, [&](const auto& entry) {
    return std::find(place, lineup.end(), job_number(entry.first.job)) != lineup.end();
  });
}

std::optional<Piece> TileScheduler::give(WorkerNumber taker, WorkRank bound) {
  std::optional<Choice> choice = choose(taker, bound);
  if (!choice) return std::nullopt;
  if (choice->preference == Preference::kNewUnit) {
    choice->unit = open(bound.job, tile_to_open(taker, choice->rank), taker);
    // A tile that has lost a state is traced again, and may reach a unit that is still committing.
    if (!units_.at(choice->unit).slots.begin()->is_free()) return give(taker, bound);
  }
  Unit& unit = units_.at(choice->unit);
  const uint64_t paths_in_a_row =
      uint64_t{unit.sums->rect().width()} * (unit.end - choice->unit.samples);
  const uint64_t rows = std::bit_floor(paths_in_a_piece(bound.job) / paths_in_a_row);
  Slot* slot =
      unit.slots.cut(choice->top, static_cast<uint32_t>(clamp<uint64_t>(rows, 1, unit.most_rows)));
  return hand_out(choice->unit, *slot, taker);
}

// The tile's units are opened up to the piece's. Those before it are nobody's own, so they are the
// last to be chosen, and their former tracers have time to claim them.
std::optional<Piece> TileScheduler::give_claimed(WorkerNumber thief, const Piece& piece) {
  const TileStateName from{piece.job, piece.tile, piece.first_sample};
  const auto patch = patches_.find(piece.job);
  if (patch == patches_.end() || !patch->second.next.has_tile(piece.tile)) return std::nullopt;
  while (!units_.contains(from) && has_room_for(piece.job)) {
    const NextUnits::Next next = patch->second.next.of(piece.tile);
    if (next.pass == kNoPass || next.first > piece.first_sample) break;
    open(piece.job, piece.tile, next.first == piece.first_sample ? thief : kNoWorker);
  }
  const auto unit = units_.find(from);
  if (unit == units_.end()) return std::nullopt;
  Slot* slot = unit->second.slots.cut(piece.top, clamp(piece.rows, 1U, unit->second.most_rows));
  if (slot == nullptr || !slot->is_free()) return std::nullopt;
  return hand_out(from, *slot, thief);
}

Piece TileScheduler::hand_out(const TileStateName& from, Slot& slot, WorkerNumber taker) {
  const Unit& unit = units_.at(from);
  const WorkerNumber self = context_.cluster.number;
  FERRY_ASSERT(!slot.is_done && !unit.committing && (taker != self || !slot.is_here));
  const uint64_t paths =
      uint64_t{slot.rows} * unit.sums->rect().width() * (unit.end - from.samples);
  JobCounters& counters = stats_.counters(job_number(from.job));
  if (!slot.is_free()) counters.speculated_paths += paths;
  if (taker == self) {
    slot.is_here = true;
  } else {
    slot.thief = taker;
    slot.seen_at = context_.runtime.now();
    counters.stolen_paths += paths;
  }
  slot.is_cut = true;
  return Piece{from.job, from.tile, from.samples, slot.top, slot.rows, unit.age, self};
}

// As in a work-stealing deque, the home takes tiles from the front and thieves take them from the
// back. Each thief keeps to the tiles that it has begun. Under new lights the back is left for
// those who claim it.
uint32_t TileScheduler::tile_to_open(WorkerNumber taker, WorkRank rank) const {
  const std::set<NextUnits::Next>& all = patches_.at(rank.job).next.in_order();
  const auto front = all.lower_bound({rank.pass});
  if (taker == context_.cluster.number || patches_.at(rank.job).is_claimed) return front->tile;
  const auto back = std::prev(all.lower_bound({rank.pass + 1}));
  for (auto next = back; next != front; --next) {
    const auto before = units_.lower_bound({rank.job, next->tile});
    if (before == units_.end() || before->first.job != rank.job ||
        before->first.tile != next->tile || before->second.opened_by == taker) {
      return next->tile;
    }
  }
  return back->tile;
}

TileStateName TileScheduler::open(JobId job, uint32_t tile, WorkerNumber taker) {
  const Frame& frame = *loader_.ready_by_id(job)->frame;
  const Shot& shot = frame.shot;
  NextUnits& patch = patches_.at(job).next;
  const NextUnits::Next next = patch.of(tile);
  const uint32_t end = unit_end(next.first, shot.samples);
  patch.set_first(tile, end);

  // A small worker cuts smaller pieces, so that a piece's rays fit in its memory. Its sums must fit
  // in that of any home, and of each tracer that its rays come to.
  const PixelRect rect = film_tiles(shot.window()).rect(next.tile);
  const uint64_t paths = context_.budget.rays / kTypicalRayBytes / kRaysInAPath;
  const uint64_t pixels =
      min<uint64_t>(paths / (end - next.first),
                    MemoryBudget::kMostPieceBytes / sizeof(Sum) / frame.film.channel_count());
  const auto rows = static_cast<uint32_t>(clamp<uint64_t>(pixels / rect.width(), 1, rect.height()));
  const size_t tiles = max<size_t>(patch.tiles(), next.position + 1);
  const TileStateName from{job, next.tile, next.first};
  units_.try_emplace(
      from, Unit{.rank = {job, next.pass},
                 .bytes = frame.film.pixel_bytes() * kTileSide * kTileSide,
                 .age = static_cast<uint16_t>(size_t{next.pass} * kAgesInAPass +
                                              size_t{next.position} * kAgesInAPass / tiles),
                 .end = end,
                 .most_rows = rows,
                 .opened_by = taker,
                 .sums = std::make_shared<TileSums>(rect, frame.film),
                 .slots = Slots(rect.height())});
  return from;
}

bool TileScheduler::wants(const Piece& piece) const {
  const auto found = units_.find({piece.job, piece.tile, piece.first_sample});
  if (found == units_.end()) return false;
  const Slot* slot = found->second.slots.find(piece.top, piece.rows);
  return slot != nullptr && !slot->is_done;
}

void TileScheduler::add(const Piece& piece, const TileSums& sums) {
  if (!wants(piece)) return count_as_discarded(piece);
  Unit& unit = units_.at({piece.job, piece.tile, piece.first_sample});
  unit.slots.find(piece.top, piece.rows)->is_done = true;
  unit.sums->add(sums);
  commit_traced();
}

void TileScheduler::receive(const pb::TracedPiece& traced) {
  const Piece piece = Piece::from(traced.piece(), context_.cluster.number);
  const LoadedJob* job = loader_.ready_by_id(piece.job);
  if (job == nullptr || !wants(piece)) return count_as_discarded(piece);
  TileSums sums(piece.rect(job->frame->shot), job->frame->film);
  ByteReader reader(bytes_of(traced.sums()));
  add_tile(reader, sums);
  if (!reader.empty()) throw BadInput("a piece's sums have the wrong size");
  add(piece, sums);
}

}  // namespace ferry
