#include "coordinator/film/film_ledger.h"

#include <set>

namespace ferry {

FilmLedger::FilmLedger(const Membership& membership, const TileGrid& grid, uint32_t samples,
                       std::vector<uint32_t> recorded)
    : membership_(membership),
      grid_(grid),
      samples_(samples),
      patches_(grid),
      tiles_(grid.count()),
      recorded_(std::move(recorded)) {
  FERRY_ASSERT(recorded_.empty() || recorded_.size() == tiles_.size());
  recorded_.resize(tiles_.size());
  count_what_is_left();
  progress_ = share_done(recorded_);
}

void FilmLedger::hear(WorkerNumber worker, const pb::JobReport& report) {
  patches_.hear(worker, report);
  if (auto former = reports_.extract(worker)) {
    for (const uint32_t tile : former.mapped()) {
      std::erase_if(tiles_[tile].copies, [&](const Copy& copy) { return copy.worker == worker; });
    }
  }
  for (int i = 0; i < min(report.tiles_size(), report.samples_size()); ++i) {
    if (report.tiles(i) >= tiles_.size() || report.samples(i) > samples_) continue;
    tiles_[report.tiles(i)].copies.push_back({worker, report.samples(i)});
    reports_[worker].push_back(report.tiles(i));
  }
}

FilmLedger::Copy FilmLedger::best_copy(const Tile& tile,
                                       const std::function<bool(WorkerNumber)>& accepts) const {
  Copy best;
  for (const Copy& copy : tile.copies) {
    if (copy.samples > best.samples && membership_.is_up(copy.worker) && accepts(copy.worker))
      best = copy;
  }
  return best;
}

void FilmLedger::deal() {
  std::vector<Patches::Home> homes;
  for (const WorkerNumber worker : membership_.homes())
    homes.push_back({worker, min(membership_[worker].record.threads(), 1024U)});
  if (homes.empty()) return;
  const std::vector<WorkerNumber> dealt = patches_.deal(homes);
  for (size_t place = 0; place < dealt.size(); ++place) {
    Tile& tile = tiles_[patches_.order()[place]];
    const bool finished = best_copy(tile, [](WorkerNumber) { return true; }).samples == samples_;
    if (finished) continue;
    const WorkerNumber home = dealt[place];
    if (tile.second == home) tile.second = tile.first;
    tile.first = home;
  }
}

bool FilmLedger::mend(bool wait_for_the_absent) {
  const auto can_keep = [&](WorkerNumber worker) {
    return worker != kNoWorker && (membership_.can_write(worker) ||
                                   (wait_for_the_absent && membership_.is_briefly_down(worker)));
  };
  bool changed = false;
  for (uint32_t place = 0; place < tiles_.size(); ++place) {
    Tile& tile = tiles_[patches_.order()[place]];
    const Tile before{tile.first, tile.second};
    const auto choose = [&](WorkerNumber other) {
      const Copy best = best_copy(tile, [&](WorkerNumber worker) {
        return membership_.can_write(worker) &&
               (other == kNoWorker || membership_.are_apart(worker, other));
      });
      return best.worker != kNoWorker ? best.worker : membership_.pick(place, other);
    };
    if (!can_keep(tile.first)) tile.first = can_keep(tile.second) ? tile.second : choose(kNoWorker);
    if (tile.first == kNoWorker) {
      tile.second = kNoWorker;
    } else if (!can_keep(tile.second) || !membership_.are_apart(tile.first, tile.second)) {
      tile.second = choose(tile.first);
    }
    if (tile.second != kNoWorker && membership_.is_slow(tile.first) &&
        !membership_.is_slow(tile.second)) {
      std::swap(tile.first, tile.second);
    }
    changed |= tile.first != before.first || tile.second != before.second;
  }
  return changed;
}

std::vector<uint32_t> FilmLedger::recordable() const {
  std::vector<uint32_t> counts = recorded_;
  for (size_t index = 0; index < tiles_.size(); ++index) {
    for (const Copy& one : tiles_[index].copies) {
      if (one.samples <= counts[index] || !membership_.is_staying(one.worker)) continue;
      const auto is_twin = [&](const Copy& other) {
        return other.samples == one.samples && membership_.is_staying(other.worker) &&
               membership_.are_apart(one.worker, other.worker);
      };
      if (membership_.copies() == 1 || std::ranges::any_of(tiles_[index].copies, is_twin))
        counts[index] = one.samples;
    }
  }
  return counts;
}

void FilmLedger::set_recorded(std::vector<uint32_t> counts) {
  FERRY_ASSERT(std::ranges::equal(recorded_, counts, std::less_equal()));
  recorded_ = std::move(counts);
  progress_ = share_done(recorded_);
}

std::vector<WorkerNumber> FilmLedger::holders(uint32_t tile) const {
  std::vector<WorkerNumber> workers;
  for (const Copy& copy : tiles_[tile].copies) {
    if (copy.samples == recorded_[tile] && membership_.is_up(copy.worker))
      workers.push_back(copy.worker);
  }
  return workers;
}

std::vector<uint32_t> FilmLedger::lost_tiles() const {
  std::vector<uint32_t> lost;
  for (uint32_t tile = 0; tile < tiles_.size(); ++tile) {
    if (recorded_[tile] > 0 && holders(tile).empty()) lost.push_back(tile);
  }
  return lost;
}

size_t FilmLedger::count_relying_on(WorkerNumber worker) const {
  const auto reported = reports_.find(worker);
  if (reported == reports_.end()) return 0;
  const std::set tiles(reported->second.begin(), reported->second.end());
  return std::ranges::count_if(tiles, [&](uint32_t tile) {
    const auto is_own = [&](WorkerNumber other) { return other == worker; };
    const uint32_t own = best_copy(tiles_[tile], is_own).samples;
    std::vector<WorkerNumber> others = holders(tile);
    std::erase_if(others, [&](WorkerNumber other) { return !membership_.is_staying(other); });
    return own > recorded_[tile] ||
           (own == recorded_[tile] && membership_.copies_among(others) < 2);
  });
}

bool FilmLedger::has_every_final_state() const {
  return std::ranges::all_of(tiles_, [&](const Tile& tile) {
    return best_copy(tile, [](WorkerNumber) { return true; }).samples == samples_;
  });
}

double FilmLedger::share_done(const std::vector<uint32_t>& counts) const {
  uint64_t done = 0;
  uint64_t all = 0;
  for (uint32_t tile = 0; tile < tiles_.size(); ++tile) {
    done += grid_.rect(tile).area() * counts[tile];
    all += grid_.rect(tile).area() * samples_;
  }
  return static_cast<double>(done) / static_cast<double>(all);
}

FilmLedger::Copy FilmLedger::inheritance(const FilmLedger* refined, uint32_t tile) const {
  if (refined == nullptr) return {};
  const auto anyone = [](WorkerNumber) { return true; };
  const Copy theirs = refined->best_copy(refined->tiles_.at(tile), anyone);
  return theirs.samples > best_copy(tiles_[tile], anyone).samples ? theirs : Copy{};
}

void FilmLedger::publish(const FilmLedger* refined) {
  duties_.clear();
  for (const uint32_t index : patches_.order()) {
    const Tile& tile = tiles_[index];
    const Copy inherited = inheritance(refined, index);
    const auto tell = [&](WorkerNumber worker, pb::TilePlan::Duty duty, WorkerNumber partner) {
      if (worker == kNoWorker) return;
      std::vector<Duty>& duties = duties_[worker];
      if (!duties.empty() && duties.back().tile == index) return;
      const auto others = [&](WorkerNumber other) { return other != worker; };
      const bool inherits = inherited.samples > 0;
      duties.push_back({index, duty, partner, recorded_[index],
                        inherits ? inherited : best_copy(tile, others), inherits});
    };
    tell(tile.first, pb::TilePlan::FIRST, tile.second);
    tell(tile.second, pb::TilePlan::SECOND, tile.first);
    for (const Copy& copy : tile.copies) tell(copy.worker, pb::TilePlan::NONE, kNoWorker);
  }
  lenders_ = suggest_lenders(backlogs());
  count_what_is_left();
}

void FilmLedger::count_what_is_left() {
  paths_left_ = pixels_without_a_sample_ = 0;
  for (uint32_t index = 0; index < tiles_.size(); ++index) {
    const uint32_t count = best_copy(tiles_[index], [](WorkerNumber) { return true; }).samples;
    const uint64_t pixels = grid_.rect(index).area();
    paths_left_ += pixels * (samples_ - count);
    if (count == 0) pixels_without_a_sample_ += pixels;
  }
}

// In the order of the homes' patches, since `deal` goes by their numbers.
std::vector<Backlog> FilmLedger::backlogs() const {
  std::vector<Backlog> backlogs(membership_.size());
  for (uint32_t index = 0; index < tiles_.size(); ++index) {
    const Tile& tile = tiles_[index];
    const uint32_t count = best_copy(tile, [](WorkerNumber) { return true; }).samples;
    if (tile.first == kNoWorker) continue;
    Backlog& backlog = backlogs[tile.first];
    backlog.patch_paths += grid_.rect(index).area() * samples_;
    if (count == samples_) continue;
    backlog.paths += grid_.rect(index).area() * (samples_ - count);
    const uint32_t pass = pass_of(count, samples_);
    if (pass < backlog.pass) std::tie(backlog.pass, backlog.tiles_in_pass) = std::pair(pass, 0);
    if (pass == backlog.pass) ++backlog.tiles_in_pass;
  }
  std::vector<Backlog> of_those_up;
  for (const WorkerNumber worker : membership_.up()) {
    Backlog& backlog = of_those_up.emplace_back(backlogs[worker]);
    backlog.worker = worker;
    backlog.may_borrow = membership_.is_staying(worker) && !membership_.is_slow(worker);
  }
  return of_those_up;
}

void FilmLedger::plan_for(WorkerNumber worker, pb::JobPlan& plan) const {
  if (const auto lenders = lenders_.find(worker); lenders != lenders_.end())
    plan.mutable_lenders()->Add(lenders->second.begin(), lenders->second.end());
  const auto duties = duties_.find(worker);
  if (duties == duties_.end()) return;
  for (const Duty& duty : duties->second) {
    pb::TilePlan& tile = *plan.add_tiles();
    tile.set_tile(duty.tile);
    tile.set_duty(duty.duty);
    tile.set_partner(duty.partner);
    tile.set_recorded(duty.recorded);
    tile.set_best(duty.best.samples);
    tile.set_source(duty.best.worker);
    tile.set_inherited(duty.inherited);
  }
}

}  // namespace ferry
