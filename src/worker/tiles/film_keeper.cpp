#include "worker/tiles/film_keeper.h"

#include "base/system/activity.h"
#include "protocol/stages.h"
#include "protocol/wire/developing.h"

namespace ferry {
namespace {

constexpr int kMaxFetches = 4;
constexpr int kTilesPerFetch = 8;
constexpr size_t kMaxWaitingReads = 1024;
constexpr uint64_t kMostBytesARead = 4 * kMegabyte;
constexpr Duration kTimeARead = 1s;
constexpr int kLeastTilesARead = 4;
constexpr size_t kTilesInARotation = 512;

}  // namespace

FilmKeeper::FilmKeeper(const WorkerContext& context, Disk& disk,
                       std::function<void(JobId)> on_change)
    : context_(context),
      on_change_(std::move(on_change)),
      store_(context.runtime, disk, [this](JobId job) {
        fetch_wanted();
        on_change_(job);
      }) {
  lifetime_.every(context.runtime, 30s, [this] { store_.scrub(200ms); });
  lifetime_.every(context.runtime, 1s, [this] {
    store_.reread();
    for (auto& [job, film] : films_) {
      for (const uint32_t tile : film.for_upkeep.take(film.tiles)) review_tile(job, tile);
    }
    fetch_wanted();
  });
}

void FilmKeeper::apply(const pb::JobPlan& plan) {
  Film& film = films_[plan.job()];
  if (plan.amends_tiles()) {
    for (const pb::TilePlan& tile : plan.tiles()) {
      const auto old = std::ranges::lower_bound(film.tiles, tile.tile(), {}, &pb::TilePlan::tile);
      if (old == film.tiles.end() || old->tile() != tile.tile()) continue;
      *old = tile;
      film.for_the_scheduler.marked.insert(tile.tile());
    }
  } else {
    film = {.tiles = {plan.tiles().begin(), plan.tiles().end()}, .listing = ++listings_};
    std::ranges::sort(film.tiles, {}, &pb::TilePlan::tile);
    for (const pb::TilePlan& tile : plan.tiles()) {
      if (tile.duty() == pb::TilePlan::FIRST) film.own.push_back(tile.tile());
    }
  }
  film.refines = plan.refines();
  film.samples = plan.tracing() ? plan.samples() : 0;
  // Only now, so that the next report shows all that this plan will ever delete.
  for (const pb::TilePlan& tile : plan.tiles()) {
    if (tile.is_spare()) store_.drop_below({plan.job(), tile.tile(), tile.recorded() + 1});
    review_tile(plan.job(), tile.tile());
  }
  fetch_wanted();
}

std::vector<uint32_t> FilmKeeper::Agenda::take(std::span<const pb::TilePlan> tiles) {
  std::vector<uint32_t> taken(marked.begin(), marked.end());
  marked.clear();
  for (size_t left = min(tiles.size(), kTilesInARotation); left > 0; --left)
    taken.push_back(tiles[next_in_rotation++ % tiles.size()].tile());
  return taken;
}

// Deletes the states below the tile's recorded count. A tile whose recorded state was lost is
// being traced again and is below that count, so it keeps its latest state. A tile that lacks a
// state stays on the agenda, since its fetch may fail.
void FilmKeeper::review_tile(JobId job, uint32_t tile) {
  const pb::TilePlan* plan = plan_of(job, tile);
  if (plan == nullptr) return;
  store_.drop_below({job, tile, min(plan->recorded(), progress(job, tile))});
  if (plan->duty() == pb::TilePlan::NONE || !lacks(job, *plan)) return;
  wanted_.insert({plan->duty() == pb::TilePlan::SECOND, job, tile});
  films_.at(job).for_upkeep.marked.insert(tile);
}

void FilmKeeper::forget_job(JobId job) {
  films_.erase(job);
  store_.drop_job(job);
}

std::span<const uint32_t> FilmKeeper::own_tiles(JobId job) const {
  const auto film = films_.find(job);
  if (film == films_.end()) return {};
  return film->second.own;
}

uint64_t FilmKeeper::listing_of(JobId job) const {
  const auto film = films_.find(job);
  return film == films_.end() ? 0 : film->second.listing;
}

std::vector<uint32_t> FilmKeeper::take_tiles_to_review(JobId job) {
  const auto film = films_.find(job);
  if (film == films_.end()) return {};
  return film->second.for_the_scheduler.take(film->second.tiles);
}

pb::TilePlan::Yield FilmKeeper::yield_of(JobId job, uint32_t tile) const {
  const pb::TilePlan* plan = plan_of(job, tile);
  return plan != nullptr ? plan->yield() : pb::TilePlan::KEEP;
}

uint32_t FilmKeeper::progress(JobId job, uint32_t tile) const {
  const pb::TilePlan* plan = plan_of(job, tile);
  return max(store_.highest(job, tile), plan != nullptr ? plan->best() : 0);
}

uint32_t FilmKeeper::highest_kept(JobId job, uint32_t tile) const {
  return is_a_frame(job_number(job)) ? store_.highest_synced(job, tile) : store_.highest(job, tile);
}

bool FilmKeeper::has_reached_a_goal(JobId job) {
  const auto found = films_.find(job);
  if (found == films_.end()) return false;
  Film& film = found->second;
  const auto is_there = [&](const pb::TilePlan& tile) {
    return tile.duty() == pb::TilePlan::NONE || highest_kept(job, tile.tile()) >= film.goal;
  };
  bool has_reached = false;
  while (film.goal <= film.samples) {
    while (film.at_goal < film.tiles.size() && is_there(film.tiles[film.at_goal])) ++film.at_goal;
    if (film.at_goal < film.tiles.size()) break;
    film.at_goal = 0;
    film.goal = max(film.goal + 1, film.samples);
    has_reached = true;
  }
  return has_reached;
}

const pb::TilePlan* FilmKeeper::plan_of(JobId job, uint32_t tile) const {
  const auto film = films_.find(job);
  if (film == films_.end()) return nullptr;
  const auto plan = std::ranges::lower_bound(film->second.tiles, tile, {}, &pb::TilePlan::tile);
  return plan == film->second.tiles.end() || plan->tile() != tile ? nullptr : &*plan;
}

void FilmKeeper::commit(const TileStateName& from, uint32_t end,
                        const std::shared_ptr<TileSums>& unit, const std::function<void()>& done) {
  FERRY_ASSERT(from.samples < end);
  const TileStateName name{from.job, from.tile, end};
  store_.get(from, [this, from, name, unit, done](const TileStore::State& before) {
    if (from.samples > 0 && !before) return done();
    context_.runtime.offload(
        Runtime::Pool::kDisk,
        [name, unit, before] {
          const ScopedActivity doing(Activity::kFilm);
          if (before) add_tile_state(*before, *unit);
          unit->parts().settle(name.samples);
          return std::make_shared<const Bytes>(encode_tile_state(name, *unit));
        },
        [this, name, done](const Result<TileStore::State>& result) {
          if (result.value) keep(name, *result.value);
          done();
        });
  });
}

void FilmKeeper::keep(const TileStateName& name, const TileStore::State& state) {
  const ScopedActivity doing(Activity::kFilm);
  const pb::TilePlan* plan = plan_of(name.job, name.tile);
  if (plan == nullptr) return;
  store_.put(name, state);
  if (!is_a_frame(job_number(name.job))) return on_change_(name.job);
  if (const Address* partner = context_.cluster.address_of(plan->partner())) {
    pb::Envelope envelope;
    envelope.set_tile_state(state->data(), state->size());
    context_.endpoint.notify(*partner, std::move(envelope));
  }
}

void FilmKeeper::receive(ByteView state) {
  const ScopedActivity doing(Activity::kFilm);
  const std::optional<TileStateName> name = check_tile_state(state);
  if (!name || store_.unsynced_bytes() > context_.budget.units / 2) return;
  if (plan_of(name->job, name->tile) == nullptr) return;
  store_.put(*name, std::make_shared<Bytes>(state.begin(), state.end()));
}

void FilmKeeper::serve(const pb::ReadTiles& request, const Endpoint::Respond& respond) {
  const int count = request.tiles_size();
  if (count == 0 || count > kMaxTilesPerRequest || count != request.samples_size()) {
    throw BadInput("the list of tiles is malformed");
  }
  if (waiting_reads_.size() >= kMaxWaitingReads)
    return respond(error_response("too many reads are waiting"));
  waiting_reads_.emplace_back(request, respond);
  start_reads();
}

// The most bytes of states in one answer, unless a single state has more.
uint64_t FilmKeeper::bytes_a_read() const {
  return clamp(context_.budget.sending, kMegabyte, kMostBytesARead);
}

// However many clients fetch images at once, only the states of an answer or two are in memory.
void FilmKeeper::start_reads() {
  while (!waiting_reads_.empty() && states_in_hand_ < kMaxTilesPerRequest &&
         bytes_in_hand_ < bytes_a_read()) {
    if (context_.endpoint.transport().backlog() > 2 * context_.budget.sending)
      return next_look_.start(context_.runtime, 2ms, [this] { start_reads(); });
    read(waiting_reads_.front().first, waiting_reads_.front().second);
    waiting_reads_.pop_front();
  }
}

// An answer that comes after its caller's timeout is wasted, and so would every repetition be. So
// an answer has only as many states as the disk has lately read in a second.
void FilmKeeper::pace_reads(int count, Duration took) {
  const auto pace = static_cast<int>(clamp<int64_t>(
      count * kTimeARead / std::max<Duration>(took, 1ms), kLeastTilesARead, kMaxTilesPerRequest));
  if (took > kTimeARead || pace > tiles_a_read_) tiles_a_read_ = pace;
}

void FilmKeeper::read(const pb::ReadTiles& request, const Endpoint::Respond& respond) {
  int count = 0;
  uint64_t bytes = 0;
  for (; count < min(request.tiles_size(), tiles_a_read_); ++count) {
    const uint64_t size =
        store_.size_of({request.job(), request.tiles(count), request.samples(count)});
    if (bytes > 0 && bytes + size > bytes_a_read()) break;
    bytes += size;
  }
  states_in_hand_ += count;
  bytes_in_hand_ += bytes;
  const auto finish = [this, count, bytes, left = request.tiles_size() - count,
                       respond](Result<pb::Response> result) {
    if (result.value) result.value->set_tiles_left(left);
    respond(response_of(std::move(result)));
    states_in_hand_ -= count;
    bytes_in_hand_ -= bytes;
    start_reads();
  };
  const auto states = std::make_shared<std::vector<TileStore::State>>();
  const Instant began = context_.runtime.now();
  const auto count_one = countdown(count, [this, request, states, finish, count, began] {
    pace_reads(count, context_.runtime.now() - began);
    if (!needs_developing(request)) return finish({develop_states(*states, request)});
    context_.runtime.offload(
        Runtime::Pool::kDisk, [request, states] { return develop_states(*states, request); },
        finish);
  });
  const auto take = [states, count_one](const TileStore::State& state) {
    if (state) states->push_back(state);
    count_one();
  };
  for (int i = 0; i < count; ++i)
    store_.get({request.job(), request.tiles(i), request.samples(i)}, take);
}

void FilmKeeper::describe(JobId job, pb::JobReport& report) const {
  for (const TileStateName& name : store_.synced(job)) {
    report.add_tiles(name.tile);
    report.add_samples(name.samples);
  }
  if (is_a_frame(job_number(job))) return;
  for (const uint32_t tile : own_tiles(job)) {
    if (store_.highest(job, tile) == store_.highest_synced(job, tile)) continue;
    report.add_tiles(tile);
    report.add_samples(store_.highest(job, tile));
  }
}

void FilmKeeper::describe_duties(JobId job, pb::JobReport& report) const {
  for (const uint32_t tile : own_tiles(job)) {
    report.add_own_tiles(tile);
    report.add_partners(plan_of(job, tile)->partner());
  }
}

// The recorded state is wanted even beside a later one, since clients are shown only that.
bool FilmKeeper::lacks(JobId job, const pb::TilePlan& plan) const {
  if (plan.best() > store_.highest(job, plan.tile())) return true;
  return plan.best() > 0 && plan.best() == plan.recorded() &&
         !store_.has({job, plan.tile(), plan.best()});
}

void FilmKeeper::fetch_wanted() {
  while (!wanted_.empty() && fetches_ < kMaxFetches && has_room()) {
    const JobId job = wanted_.begin()->job;
    const bool is_second = wanted_.begin()->is_second;
    pb::Request request;
    pb::ReadTiles& read = *request.mutable_read_tiles();
    const Address* source = nullptr;
    for (auto next = wanted_.begin();
         next != wanted_.end() && next->job == job && read.tiles_size() < kTilesPerFetch;) {
      const pb::TilePlan* plan = plan_of(job, next->tile);
      const Address* holder =
          plan != nullptr ? context_.cluster.address_of(plan->source()) : nullptr;
      if (plan != nullptr && !plan->source_in_store().empty()) holder = &plan->source_in_store();
      if (holder != nullptr && lacks(job, *plan)) {
        const JobId owner = plan->inherited() ? films_.at(job).refines : job;
        if (source != nullptr && (*source != *holder || read.job() != owner)) break;
        source = holder;
        read.set_job(owner);
        read.add_tiles(plan->tile());
        read.add_samples(plan->best());
      }
      next = wanted_.erase(next);
    }
    if (source == nullptr) continue;
    ++fetches_;
    const auto take = [this, job, is_second, owner = read.job(),
                       tiles = read.tiles()](const pb::Response& response) {
      --fetches_;
      const auto left = static_cast<int>(min<uint32_t>(response.tiles_left(), tiles.size() - 1));
      for (int i = tiles.size() - left; i < tiles.size(); ++i)
        wanted_.insert({is_second, job, tiles[i]});
      for (const std::string& state : response.states()) receive_for(job, owner, bytes_of(state));
      fetch_wanted();
    };
    context_.endpoint.call(*source, std::move(request), kSlowCallTimeout, take);
  }
}

void FilmKeeper::receive_for(JobId job, JobId asked_for, ByteView state) {
  if (asked_for == job) return receive(state);
  const std::optional<TileStateName> name = check_tile_state(state);
  if (name && name->job == asked_for) receive(rename_tile_state(state, job));
}

}  // namespace ferry
