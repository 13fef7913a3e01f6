#include "worker/training/own_cells.h"

#include "protocol/training_digests.h"
#include "shading/shot/light_cache_shot.h"
#include "shading/shot/shot_json.h"

namespace ferry {
namespace {

constexpr size_t kMostTilesAtOnce = 32;

}  // namespace

Shot training_shot_of(const pb::TrainingTiles& training) {
  Shot shot = parse_recorded_shot(training.bare_shot(), "the shot of a training");
  if (!uses_light_cache(shot)) throw BadInput("the shot has no light cache");
  return training_shot(std::move(shot));
}

OwnCells::OwnCells(Runtime& runtime, TileStore& store, const pb::TrainingTiles& training,
                   uint32_t first_place, uint64_t room, uint32_t lanes,
                   std::shared_ptr<SpilledCells> spilled)
    : runtime_(runtime),
      store_(store),
      stage_(training.stage()),
      shot_(training_shot_of(training)),
      tiles_(training.holders(0).tiles().begin(), training.holders(0).tiles().end()),
      first_place_(first_place),
      sums_per_cell_(CellLayout(shot_).sums_per_cell()),
      room_(room),
      spilled_(std::move(spilled)),
      lanes_(clamp<size_t>(tiles_.size(), 1, lanes)),
      room_of_a_lane_(room / lanes_.size()),
      lanes_left_(lanes_.size()),
      digests_(tiles_.size()) {
  // Three quarters of the room are for the runs, and the rest for the CellSums of some tiles, which
  // may double. A merge takes half as much again for a moment, before any answer needs its room.
  const uint64_t tile_bytes =
      CellSums(sums_per_cell_).bytes_per_row() * film_tiles(shot_.window()).rect(0).area();
  tiles_at_once_ = clamp<size_t>(room_of_a_lane_ / 8 / tile_bytes, 1, kMostTilesAtOnce);
  for (size_t i = 0; i < lanes_.size(); ++i)
    lanes_[i] = {i * tiles_.size() / lanes_.size(), (i + 1) * tiles_.size() / lanes_.size()};
}

// If each holder gave what was left of its last reading, the holders would run out in turn, and
// each round would wait for one of them to read again. So they all begin at the same place.
bool OwnCells::serves(const pb::TileHolder& holder, uint32_t first_place) const {
  const auto is_whole = [](const CellRun& run) { return run.last_place == kLastPlace; };
  const bool has_the_rest = spilled_ || (lanes_left_ == 0 && std::ranges::all_of(*runs_, is_whole));
  return error_.empty() && std::ranges::equal(holder.tiles(), tiles_) &&
         (first_place == first_place_ || (first_place > first_place_ && has_the_rest));
}

void OwnCells::get(uint32_t first_place, std::function<void(const Page&)> done) {
  waiting_.emplace_back(first_place, std::move(done));
  if (waiting_.size() > 1) return;
  if (lanes_left_ == 0) return answer();
  for (Lane& lane : lanes_) read_next(lane);
}

void OwnCells::read_next(Lane& lane) {
  if (lane.next == lane.end || !error_.empty()) return end_lane(lane);
  const size_t count = min(tiles_at_once_, lane.end - lane.next);
  const auto states = std::make_shared<std::vector<TileStore::State>>(count);
  const Runtime::Task count_one = countdown(count, [self = shared_from_this(), &lane, states] {
    self->runtime_.try_in(
        Runtime::Pool::kDisk, [self, &lane, states] { self->add(lane, *states); },
        [self, &lane](const std::string& error) {
          if (!error.empty()) self->error_ = error;
          self->read_next(lane);
        });
  });
  for (size_t i = 0; i < count; ++i) {
    store_.get({stage_, tiles_[lane.next + i], shot_.samples},
               [states, i, count_one](TileStore::State state) {
                 (*states)[i] = std::move(state);
                 count_one();
               });
  }
}

// It runs on another thread, and changes only the lane and the digests of its tiles.
void OwnCells::add(Lane& lane, std::span<const TileStore::State> states) {
  const ScopedActivity doing(Activity::kFilm);
  const TileGrid grid = film_tiles(shot_.window());
  const FilmLayout film(shot_);
  const CellLayout layout(shot_);
  const uint32_t last_place = lane.runs.empty() ? kLastPlace : lane.runs.front().last_place;
  CellSums cells(sums_per_cell_);
  for (const TileStore::State& state : states) {
    const uint32_t tile = tiles_[lane.next];
    if (!state || tile >= grid.count()) throw Failure("it lacks tile {} of the training", tile);
    digests_[lane.next++] = digest_of_training_tile(*state);
    TileSums sums(grid.rect(tile), film);
    add_tile_state(*state, sums);
    layout.for_each_record(sums, [&](CacheCell cell, std::span<const Sum> record) {
      if (cell.place() >= first_place_ && cell.place() <= last_place) cells.add(cell, record);
    });
  }
  cells.compact();
  lane.runs.push_back(run_of(cells));

  uint64_t bytes = 0;
  for (const CellRun& run : lane.runs) bytes += run.bytes.size();
  if (bytes < room_of_a_lane_ / 4 * 3 && (lane.next < lane.end || lane.runs.size() == 1)) return;
  CellRun merged = merge_runs(lane.runs, sums_per_cell_, {}, room_of_a_lane_ / 2);
  if (spilled_ && merged.last_place != kLastPlace) {
    merged = {};
    return spilled_->add(std::exchange(lane.runs, {}));
  }
  lane.runs.clear();
  lane.runs.push_back(std::move(merged));
}

void OwnCells::end_lane(Lane& lane) {
  std::ranges::move(lane.runs, std::back_inserter(*runs_));
  if (--lanes_left_ == 0) answer();
}

void OwnCells::answer() {
  for (auto& [place, done] : std::exchange(waiting_, {})) {
    if (!error_.empty()) {
      done({.error = error_});
    } else if (!spilled_ || spilled_->is_empty()) {
      done({runs_});
    } else if (page_ && place == page_place_) {
      done({page_});
    } else {
      waiting_.emplace_back(place, std::move(done));
    }
  }
  if (!waiting_.empty()) load(waiting_.front().first);
}

// The runs that were not spilled take half of the room at most. The blocks that are read have a
// quarter, and so has their sum.
void OwnCells::load(uint32_t first_place) {
  page_.reset();
  const auto self = shared_from_this();
  const auto merge = [self, first_place] {
    const ScopedActivity doing(Activity::kFilm);
    std::vector<CellRun>& runs = *self->runs_;
    const size_t kept = runs.size();
    std::ranges::move(self->spilled_->read(first_place, self->room_ / 4), std::back_inserter(runs));
    const auto page = std::make_shared<std::vector<CellRun>>();
    page->push_back(
        merge_runs(runs, self->sums_per_cell_, {.first_place = first_place}, self->room_ / 4));
    runs.resize(kept);
    return page;
  };
  runtime_.offload(Runtime::Pool::kDisk, merge, [self, first_place](const auto& page) {
    self->error_ = page.error;
    self->page_ = page.value.value_or(nullptr);
    self->page_place_ = first_place;
    self->answer();
  });
}

}  // namespace ferry
