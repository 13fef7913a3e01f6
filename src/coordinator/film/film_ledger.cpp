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
  count_what_is_left(std::vector<uint32_t>(tiles_.size()));
  progress_ = share_done(recorded_);
}

void FilmLedger::hear(WorkerNumber worker, const pb::JobReport& report) {
  if (worker >= reports_.size()) reports_.resize(worker + 1);
  std::vector<uint32_t>& reported = reports_[worker];
  for (const uint32_t tile : reported) {
    final_states_ -= std::ranges::count(tiles_[tile].copies, Copy{worker, samples_});
    auto& copies = tiles_[tile].copies;
    const auto is_own = [&](const Copy& copy) { return copy.worker == worker; };
    copies.erase(std::remove_if(copies.begin(), copies.end(), is_own), copies.end());
  }
  states_ -= reported.size();
  reported.clear();
  for (int i = 0; i < min(report.tiles_size(), report.samples_size()); ++i) {
    if (report.tiles(i) >= tiles_.size() || report.samples(i) > samples_) continue;
    tiles_[report.tiles(i)].copies.push_back({worker, report.samples(i)});
    reported.push_back(report.tiles(i));
    if (report.samples(i) == samples_) ++final_states_;
  }
  states_ += reported.size();
}

void FilmLedger::adopt_keepers(WorkerNumber worker, const pb::JobReport& report) {
  for (int i = 0; i < min(report.own_tiles_size(), report.partners_size()); ++i) {
    if (report.own_tiles(i) >= tiles_.size()) continue;
    Tile& tile = tiles_[report.own_tiles(i)];
    if (tile.first != kNoWorker) continue;
    tile.first = worker;
    if (report.partners(i) < membership_.size())
      tile.second = static_cast<WorkerNumber>(report.partners(i));
  }
}

bool FilmLedger::has_keepers_for_most() const {
  return 2 * std::ranges::count(tiles_, kNoWorker, &Tile::first) < std::ssize(tiles_);
}

template <typename Accepts>
FilmLedger::Copy FilmLedger::best_copy(const Tile& tile, Accepts accepts) const {
  Copy best;
  for (const Copy& copy : tile.copies) {
    if (copy.samples > best.samples && membership_.is_up(copy.worker) && accepts(copy.worker))
      best = copy;
  }
  return best;
}

uint32_t FilmLedger::best_count(const Tile& tile) const {
  return best_copy(tile, [](WorkerNumber) { return true; }).samples;
}

void FilmLedger::deal() {
  std::vector<Patches::Home> homes;
  for (const WorkerNumber worker : membership_.homes())
    homes.push_back({worker, min(membership_[worker].record.threads(), 1024U)});
  if (homes.empty()) return;
  const std::vector<WorkerNumber> dealt = patches_.deal(homes);
  for (size_t place = 0; place < dealt.size(); ++place) {
    Tile& tile = tiles_[patches_.order()[place]];
    if (best_count(tile) == samples_) continue;
    const WorkerNumber home = dealt[place];
    if (tile.second == home) tile.second = tile.first;
    tile.first = home;
  }
}

// Prefers the worker with the best state, and then a briefly absent one that has the recorded
// state.
WorkerNumber FilmLedger::choose_keeper(uint32_t place, WorkerNumber other, bool wait_for_the_absent,
                                       RepairRoom* room) const {
  const uint32_t index = patches_.order()[place];
  const auto is_apart = [&](WorkerNumber worker) {
    return other == kNoWorker || membership_.are_apart(worker, other);
  };
  const Copy best = best_copy(tiles_[index], [&](WorkerNumber worker) {
    return membership_.can_write(worker) && is_apart(worker);
  });
  if (best.worker != kNoWorker) return best.worker;
  for (const Copy& copy : tiles_[index].copies) {
    if (wait_for_the_absent && copy.samples == recorded_[index] && is_apart(copy.worker) &&
        membership_.is_worth_awaiting(copy.worker))
      return copy.worker;
  }
  if (room != nullptr && best_count(tiles_[index]) >= max(recorded_[index], 1U))
    return room->pick(place, other);
  return membership_.pick(place, other);
}

bool FilmLedger::mend(bool wait_for_the_absent, RepairRoom* room) {
  bool changed = false;
  for (uint32_t place = 0; place < tiles_.size(); ++place) {
    const uint32_t index = patches_.order()[place];
    Tile& tile = tiles_[index];
    const auto can_keep = [&](WorkerNumber worker) {
      if (worker == kNoWorker) return false;
      if (membership_.can_write(worker)) return true;
      const bool had_the_state =
          recorded_[index] == 0 ||
          std::ranges::count(tile.copies, Copy{worker, recorded_[index]}) > 0;
      return wait_for_the_absent && membership_.is_worth_awaiting(worker, had_the_state);
    };
    const std::pair before(tile.first, tile.second);
    const auto choose = [&](WorkerNumber other) {
      return choose_keeper(place, other, wait_for_the_absent, room);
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
    if (!shunned_.empty()) replace_shunned(place);
    FERRY_ASSERT(tile.second == kNoWorker || membership_.are_apart(tile.first, tile.second));
    changed |= std::pair(tile.first, tile.second) != before;
  }
  return changed;
}

// The ranking does not depend on who is up. So however late a plan comes, it never has the best
// holder delete its copy, nor the best that is apart from that one. A stand-in comes last, since
// its copies are in files of their own, which go whole.
void FilmLedger::settle_keepers(std::vector<WorkerNumber>& stand_ins) {
  for (uint32_t index = 0; index < tiles_.size(); ++index) {
    Tile& tile = tiles_[index];
    boost::container::small_vector<WorkerNumber, 4> ranked;
    for (const Copy& copy : tile.copies) {
      if (copy.samples == recorded_[index] && membership_.can_write(copy.worker))
        ranked.push_back(copy.worker);
    }
    std::ranges::sort(ranked, {}, [&](WorkerNumber worker) {
      return std::pair(!stand_ins.empty() && stand_ins[index] == worker, hash_of(index, worker));
    });
    const auto second = std::ranges::find_if(
        ranked, [&](WorkerNumber worker) { return membership_.are_apart(ranked[0], worker); });
    if (best_count(tile) != recorded_[index]) continue;
    if (second == ranked.end()) {
      if (ranked.empty() || !membership_.can_write(tile.second)) continue;
      stand_ins.resize(tiles_.size(), kNoWorker);
      stand_ins[index] = tile.first == ranked[0] ? tile.second : tile.first;
      continue;
    }
    tile.first = ranked[0];
    tile.second = *second;
    // A drain may be counting on the spare copies.
    tile.has_spares = ranked.size() > 2 && membership_.leaving().empty();
  }
}

std::map<WorkerNumber, uint64_t> FilmLedger::awaited_states() const {
  std::map<WorkerNumber, uint64_t> states;
  for (const Tile& tile : tiles_) {
    for (const WorkerNumber keeper : {tile.first, tile.second}) {
      if (membership_.is_up(keeper) &&
          std::ranges::count(tile.copies, keeper, &Copy::worker) == 0 && best_count(tile) > 0)
        ++states[keeper];
    }
  }
  return states;
}

bool FilmLedger::shun(std::set<WorkerNumber> workers) {
  if (workers == shunned_) return false;
  shunned_ = std::move(workers);
  return true;
}

// A shunned first keeper becomes the second, and a shunned second is replaced. Both may be shunned.
void FilmLedger::replace_shunned(uint32_t place) {
  const uint32_t index = patches_.order()[place];
  Tile& tile = tiles_[index];
  if (tile.second == kNoWorker || (recorded_[index] == samples_ && best_count(tile) == samples_))
    return;
  const std::vector<WorkerNumber>& workers = membership_.writable();
  for (int round = 0; round < 2; ++round) {
    if (shunned_.contains(tile.first) && !shunned_.contains(tile.second))
      std::swap(tile.first, tile.second);
    for (size_t i = 0; i < workers.size() && shunned_.contains(tile.second); ++i) {
      const WorkerNumber other = workers[(place + i) % workers.size()];
      if (!shunned_.contains(other) && membership_.are_apart(tile.first, other))
        tile.second = other;
    }
  }
  // Only the first keeper traces, so it matters more. The others may all be in the first's domain.
  for (size_t i = 0; i < workers.size() && shunned_.contains(tile.first); ++i) {
    const WorkerNumber other = workers[(place + i) % workers.size()];
    if (!shunned_.contains(other) && membership_.are_apart(other, tile.second)) tile.first = other;
  }
}

std::set<WorkerNumber> FilmLedger::laggards(bool blames_sources) const {
  std::set<WorkerNumber> workers;
  for (uint32_t index = 0; index < tiles_.size(); ++index) {
    const Tile& tile = tiles_[index];
    const Copy best = best_copy(tile, [](WorkerNumber) { return true; });
    if (recorded_[index] == samples_ && best.samples == samples_) continue;
    const auto lacks_it = [&](WorkerNumber keeper) {
      return keeper != kNoWorker && best.samples > 0 &&
             std::ranges::count(tile.copies, Copy{keeper, best.samples}) == 0;
    };
    if (!lacks_it(tile.first) && !lacks_it(tile.second)) {
      workers.insert(tile.first);
    } else if (blames_sources) {
      workers.insert(best.worker);
    } else {
      workers.insert(lacks_it(tile.first) ? tile.first : tile.second);
    }
  }
  workers.erase(kNoWorker);
  return workers;
}

// A keeper waits for any state that it is told of. So a shunned worker's is named only if no other
// has the recorded count, or if that worker is still the first keeper, and so will not trace it
// again.
FilmLedger::Copy FilmLedger::source_for(WorkerNumber worker, uint32_t tile) const {
  const Copy best = best_copy(tiles_[tile], [&](WorkerNumber other) { return other != worker; });
  if (!shunned_.contains(best.worker)) return best;
  const Copy sound = best_copy(tiles_[tile], [&](WorkerNumber other) {
    return other != worker && (other == tiles_[tile].first || !shunned_.contains(other));
  });
  const auto is_own = [&](WorkerNumber other) { return other == worker; };
  return max(sound.samples, best_copy(tiles_[tile], is_own).samples) >= recorded_[tile] ? sound
                                                                                        : best;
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

void FilmLedger::review_arrears() {
  if (!arrears_) {
    arrears_.emplace();
    const std::vector<uint32_t> counts = is_started() ? recordable() : std::vector<uint32_t>();
    for (uint32_t index = 0; index < counts.size(); ++index) {
      const auto has_it = [&](const Copy& copy) {
        return copy.samples == counts[index] && membership_.is_up(copy.worker);
      };
      // While both keepers are there, a state that only one has is too new to have been shown.
      const bool is_shared = std::ranges::count_if(tiles_[index].copies, has_it) >= 2;
      arrears_->emplace_back(index, is_shared ? counts[index] : best_count(tiles_[index]));
    }
  }
  std::erase_if(*arrears_, [&](const auto& entry) {
    const auto [tile, count] = entry;
    return recorded_[tile] >= min(count, best_count(tiles_[tile]));
  });
  if (arrears_->empty()) arrears_->shrink_to_fit();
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
  if (worker >= reports_.size()) return 0;
  const std::set tiles(reports_[worker].begin(), reports_[worker].end());
  return std::ranges::count_if(tiles, [&](uint32_t tile) {
    const auto is_own = [&](WorkerNumber other) { return other == worker; };
    const uint32_t own = best_copy(tiles_[tile], is_own).samples;
    std::vector<WorkerNumber> others = holders(tile);
    std::erase_if(others, [&](WorkerNumber other) { return !membership_.is_staying(other); });
    return own > recorded_[tile] ||
           (own == recorded_[tile] && membership_.copies_among(others) < 2);
  });
}

size_t FilmLedger::count_with_one_copy() const {
  size_t count = 0;
  for (uint32_t tile = 0; tile < tiles_.size(); ++tile) {
    std::vector<WorkerNumber> staying = holders(tile);
    std::erase_if(staying, [&](WorkerNumber worker) { return !membership_.is_staying(worker); });
    if (recorded_[tile] > 0 && membership_.copies_among(staying) == 1) ++count;
  }
  return count;
}

bool FilmLedger::has_every_final_state() const {
  return std::ranges::all_of(tiles_,
                             [&](const Tile& tile) { return best_count(tile) == samples_; });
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

// Whether both keepers have the recorded state, and nobody has any other state.
bool FilmLedger::is_at_rest(uint32_t index) const {
  const Tile& tile = tiles_[index];
  const auto is_served = [&](WorkerNumber keeper) {
    return keeper == kNoWorker || recorded_[index] == 0 ||
           std::ranges::count(tile.copies, keeper, &Copy::worker) > 0;
  };
  const auto is_recorded = [&](const Copy& copy) { return copy.samples == recorded_[index]; };
  return is_served(tile.first) && is_served(tile.second) &&
         std::ranges::all_of(tile.copies, is_recorded);
}

void FilmLedger::publish(const FilmLedger* refined, uint64_t revision, bool is_traced) {
  assignments_.resize(membership_.size());
  std::vector<std::vector<Duty>> all_duties(assignments_.size());
  for (size_t worker = 0; worker < assignments_.size(); ++worker)
    all_duties[worker].reserve(assignments_[worker].duties.size());
  std::vector<uint32_t> counts;
  counts.reserve(tiles_.size());
  for (const Tile& tile : tiles_) counts.push_back(best_count(tile));
  for (const uint32_t index : patches_.order()) {
    Tile& tile = tiles_[index];
    const bool has_spares = std::exchange(tile.has_spares, false);
    const Copy inherited = inheritance(refined, index);
    const bool inherits = inherited.samples > 0;
    if (!is_traced && !inherits && !has_spares && is_at_rest(index)) continue;
    const auto tell = [&](WorkerNumber worker, pb::TilePlan::Duty duty, WorkerNumber partner) {
      if (worker == kNoWorker) return;
      std::vector<Duty>& duties = all_duties[worker];
      if (!duties.empty() && duties.back().tile == index) return;
      duties.push_back({index, duty, partner, recorded_[index],
                        inherits ? inherited : source_for(worker, index), inherits,
                        has_spares && duty == pb::TilePlan::NONE && membership_.can_write(worker)});
    };
    tell(tile.first, pb::TilePlan::FIRST, tile.second);
    tell(tile.second, pb::TilePlan::SECOND, tile.first);
    for (const Copy& copy : tile.copies) tell(copy.worker, pb::TilePlan::NONE, kNoWorker);
  }
  std::map<WorkerNumber, std::vector<WorkerNumber>> victims;
  if (is_traced) victims = suggest_victims(backlogs(counts));
  for (size_t worker = 0; worker < assignments_.size(); ++worker) {
    Assignment& assignment = assignments_[worker];
    assignment.replace(std::move(all_duties[worker]), revision);
    const auto suggested = victims.find(static_cast<WorkerNumber>(worker));
    std::vector<WorkerNumber> next;
    if (suggested != victims.end()) next = std::move(suggested->second);
    if (next != assignment.victims) assignment.revision = revision;
    assignment.victims = std::move(next);
  }
  count_what_is_left(counts);
}

void FilmLedger::Assignment::replace(std::vector<Duty> next, uint64_t now) {
  const auto is_same_kind = [](const Duty& a, const Duty& b) {
    return a.tile == b.tile && a.duty == b.duty;
  };
  if (std::ranges::equal(next, duties, is_same_kind)) {
    for (size_t i = 0; i < next.size(); ++i) {
      if (next[i] != duties[i]) changed_at[i] = revision = now;
    }
  } else {
    listed_at = revision = now;
    changed_at.assign(next.size(), now);
  }
  duties = std::move(next);
}

void FilmLedger::count_what_is_left(std::span<const uint32_t> counts) {
  paths_left_ = pixels_without_a_sample_ = 0;
  for (uint32_t index = 0; index < tiles_.size(); ++index) {
    const uint32_t count = counts[index];
    const uint64_t pixels = grid_.rect(index).area();
    paths_left_ += pixels * (samples_ - count);
    if (count == 0) pixels_without_a_sample_ += pixels;
  }
}

// The result is in the order of the patches, because `deal` gives them out by worker number.
std::vector<Backlog> FilmLedger::backlogs(std::span<const uint32_t> counts) const {
  std::vector<Backlog> backlogs(membership_.size());
  for (uint32_t index = 0; index < tiles_.size(); ++index) {
    const Tile& tile = tiles_[index];
    const uint32_t count = counts[index];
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
    backlog.may_steal = membership_.is_staying(worker) && !membership_.is_slow(worker);
  }
  return of_those_up;
}

uint64_t FilmLedger::revision_for(WorkerNumber worker) const {
  return worker < assignments_.size() ? assignments_[worker].revision : 0;
}

void FilmLedger::plan_for(WorkerNumber worker, uint64_t since, pb::JobPlan& plan) const {
  if (revision_for(worker) == 0) return;
  const Assignment& assignment = assignments_[worker];
  plan.mutable_victims()->Add(assignment.victims.begin(), assignment.victims.end());
  plan.set_amends_tiles(assignment.listed_at <= since);
  for (size_t i = 0; i < assignment.duties.size(); ++i) {
    if (assignment.changed_at[i] <= since) continue;
    const Duty& duty = assignment.duties[i];
    pb::TilePlan& tile = *plan.add_tiles();
    tile.set_tile(duty.tile);
    tile.set_duty(duty.duty);
    tile.set_partner(duty.partner);
    tile.set_recorded(duty.recorded);
    tile.set_best(duty.best.samples);
    tile.set_source(duty.best.worker);
    tile.set_inherited(duty.inherited);
    tile.set_is_spare(duty.is_spare);
  }
}

}  // namespace ferry
