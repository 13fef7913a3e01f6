#include "coordinator/film/film_ledger.h"

#include "coordinator/copies/wanted_holders.h"

#include <set>

namespace ferry {
namespace {

constexpr double kPathsWorthASlowThread = 32'768;  // Eight pieces.

// The order of the patches. Neighbours need the same replicas and steal from each other, so the
// workers of one machine or rack are put together.
std::vector<WorkerNumber> by_domain(std::vector<WorkerNumber> workers,
                                    const Membership& membership) {
  std::ranges::stable_sort(workers, {}, std::bind_front(&Membership::domain_number, &membership));
  return workers;
}

}  // namespace

FilmLedger::FilmLedger(const Membership& membership, const TileGrid& grid, uint32_t samples,
                       std::vector<uint32_t> recorded)
    : membership_(membership),
      grid_(grid),
      samples_(samples),
      patches_(grid),
      tiles_(grid.count()),
      moves_(grid.count()),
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
  FERRY_ASSERT(reported.size() <= states_);
  states_ -= reported.size();
  reported.clear();
  for (int i = 0; i < min(report.tiles_size(), report.samples_size()); ++i) {
    if (report.tiles(i) >= tiles_.size() || report.samples(i) > samples_) continue;
    tiles_[report.tiles(i)].copies.push_back({worker, report.samples(i)});
    reported.push_back(report.tiles(i));
    if (is_final(report.samples(i))) ++final_states_;
  }
  states_ += reported.size();
}

void FilmLedger::adopt_keepers(WorkerNumber worker, const pb::JobReport& report) {
  for (int i = 0; i < min(report.own_tiles_size(), report.partners_size()); ++i) {
    if (report.own_tiles(i) >= tiles_.size()) continue;
    Tile& tile = tiles_[report.own_tiles(i)];
    if (tile.keepers.size() > 0) continue;
    tile.keepers.push_back(worker);
    if (report.partners(i) < membership_.size())
      tile.keepers.push_back(static_cast<WorkerNumber>(report.partners(i)));
  }
}

bool FilmLedger::has_keepers_for_most() const {
  const auto has_none = [](const Tile& tile) { return tile.keepers.size() == 0; };
  return 2 * std::ranges::count_if(tiles_, has_none) < std::ssize(tiles_);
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
  if (is_stored(static_cast<uint32_t>(&tile - tiles_.data()))) return samples_;
  return best_copy(tile, [](WorkerNumber) { return true; }).samples;
}

void FilmLedger::deal() {
  std::vector<Patches::Home> homes;
  for (const WorkerNumber worker : by_domain(membership_.homes(), membership_))
    homes.push_back(
        {worker, min(membership_[worker].record.threads(), 1024U) * membership_.speed(worker)});
  if (homes.empty()) return;
  const std::vector<WorkerNumber> dealt = patches_.deal(homes);
  for (size_t place = 0; place < dealt.size(); ++place) {
    Tile& tile = tiles_[patches_.order()[place]];
    if (is_final(best_count(tile)) || tile.keepers[0] == dealt[place]) continue;
    CopySet keepers;
    keepers.push_back(dealt[place]);
    for (uint32_t i = tile.keepers.contains(dealt[place]) ? 0 : 1; i < tile.keepers.size(); ++i) {
      if (membership_.ring().are_neighbours(dealt[place], tile.keepers[i]))
        keepers.push_back(tile.keepers[i]);
    }
    tile.keepers = keepers;
  }
}

// The keepers stay if they can. After them come the workers with the best states.
CopySet FilmLedger::choose_keepers(uint32_t place, bool wait_for_the_absent) const {
  const uint32_t index = patches_.order()[place];
  const Tile& tile = tiles_[index];
  const uint32_t best = best_count(tile);
  Thing thing{.copies = wanted_copies(),
              .lot = lot_of(place),
              .awaits_the_absent = wait_for_the_absent,
              .is_for_a_gateway = true,
              .is_for_the_store = is_to_be_stored(index),
              .spread = spread()};
  if (best >= max(recorded_[index], 1U)) thing.bytes = state_bytes_;
  // A tile can be traced again, so it takes no room that has been promised to a blob's last copy.
  if (membership_.are_blobs_being_handed_over()) thing.need_of_the_last = Need::kJob;
  // A keeper that is up must be able to take later states, whatever it has.
  thing.is_on = [this, index](WorkerNumber worker) {
    return membership_.is_up(worker) == membership_.can_write(worker) &&
           (recorded_[index] == 0 ||
            std::ranges::count(tiles_[index].copies, Copy{worker, recorded_[index]}) > 0);
  };
  if (!is_final(recorded_[index]) || !is_final(best)) {
    thing.reluctance = [this, &tile](WorkerNumber worker) {
      const int degree =
          (shunned_.contains(worker) ? 2 : 0) + (membership_.is_relieved(worker) ? 1 : 0);
      // Among those that are avoided equally, the keepers stay.
      const auto rank = std::ranges::find(tile.keepers, worker) - tile.keepers.begin();
      return degree == 0 ? 0 : degree + 0.1 * static_cast<double>(rank);
    };
  }
  if (!allowance_.is_unlimited()) {
    // A disk that lacks room is worse than a worker that is relieved, and better than one shunned.
    thing.reluctance = [this, &tile, otherwise = thing.reluctance](WorkerNumber worker) {
      const double excess = excess_on(tile, worker);
      return otherwise(worker) + (excess > 0 ? 1.5 + excess / 2 : 0);
    };
  }
  boost::container::small_vector<WorkerNumber, 8> incumbents(tile.keepers.begin(),
                                                             tile.keepers.end());
  auto copies = tile.copies;
  std::ranges::sort(copies, std::greater(),
                    [](const Copy& copy) { return std::pair(copy.samples, copy.worker); });
  for (const bool is_up : {true, false}) {
    for (const Copy& copy : copies) {
      if (membership_.is_up(copy.worker) == is_up) incumbents.push_back(copy.worker);
    }
  }
  const auto end = std::remove_if(incumbents.begin(), incumbents.end(),
                                  [&](WorkerNumber one) { return thing.reluctance(one) > 0; });
  incumbents.erase(end, incumbents.end());
  // An old state is no reason to give the later ones to a stranger.
  const auto first =
      std::ranges::find_if(incumbents, std::bind_front(&Membership::can_write, &membership_));
  if (!wait_for_the_absent && !is_final(best) && first != incumbents.end()) {
    const auto is_a_stranger = [&](WorkerNumber one) {
      return !tile.keepers.contains(one) && !membership_.ring().are_neighbours(*first, one);
    };
    incumbents.erase(std::remove_if(first + 1, incumbents.end(), is_a_stranger), incumbents.end());
  }
  return wanted_holders(thing, {incumbents.data(), incumbents.size()}, membership_);
}

bool FilmLedger::is_stranded(uint32_t tile, const CopySet& keepers) const {
  return membership_.are_all_spared(keepers, Chore::kGateway) ||
         (membership_.are_all_spared(keepers, Chore::kStore) && is_to_be_stored(tile));
}

// A tile stays where it has a state, since to move it would take more room.
double FilmLedger::excess_on(const Tile& tile, WorkerNumber worker) const {
  const double excess = allowance_.excess(worker);
  return excess > 0 && std::ranges::count(tile.copies, worker, &Copy::worker) == 0 ? excess : 0;
}

// A keeper has two states of a tile while that is traced.
void FilmLedger::take_allowance(const Tile& tile) {
  if (allowance_.is_unlimited()) return;
  for (const WorkerNumber keeper : tile.keepers)
    allowance_.take(keeper, std::ranges::count(tile.copies, keeper, &Copy::worker) > 0 ? 1 : 2);
}

uint64_t FilmLedger::count_missing_copies() const {
  const Spread kept = membership_.spread_of_jobs();
  const auto wanted = static_cast<uint32_t>(kept.copies);
  uint64_t missing = 0;
  boost::container::small_vector<WorkerNumber, 4> workers;
  for (uint32_t index = 0; index < tiles_.size(); ++index) {
    if (is_left_to_the_store(index)) continue;
    workers.clear();
    for (const Copy& copy : tiles_[index].copies) workers.push_back(copy.worker);
    missing += wanted - min(wanted, membership_.staying_copies_among(
                                        {workers.data(), workers.size()}, kept));
  }
  return missing;
}

bool FilmLedger::mend(bool wait_for_the_absent, uint64_t state_bytes, TileAllowance allowance) {
  allowance_ = std::move(allowance);
  state_bytes_ = state_bytes;
  lacks_keepers_ = yields_to_blobs_ = false;
  bool changed = false;
  for (uint32_t place = 0; place < tiles_.size(); ++place) {
    Tile& tile = tiles_[patches_.order()[place]];
    if (is_left_to_the_store(patches_.order()[place])) continue;
    const auto is_fit = [&](WorkerNumber worker) {
      return membership_.standing(worker) == Standing::kWorking && !shunned_.contains(worker) &&
             excess_on(tile, worker) == 0;
    };
    if (membership_.independent(tile.keepers, CopySet::kMost, is_fit, spread()) == tile.keepers &&
        tile.keepers.size() == wanted_copies() &&
        !is_stranded(patches_.order()[place], tile.keepers)) {
      take_allowance(tile);
      continue;
    }
    const CopySet before = std::exchange(tile.keepers, choose_keepers(place, wait_for_the_absent));
    take_allowance(tile);
    lacks_keepers_ |= tile.keepers.size() < wanted_copies();
    yields_to_blobs_ |= tile.keepers.size() == 0 && membership_.are_blobs_being_handed_over();
    if (tile.keepers == before) continue;
    changed = true;
    promise_room(tile);
  }
  return changed;
}

void FilmLedger::promise_room(const Tile& tile) {
  if (state_bytes_ == 0) return;
  for (const WorkerNumber keeper : tile.keepers) {
    if (std::ranges::count(tile.copies, keeper, &Copy::worker) == 0 && best_count(tile) > 0)
      room_.add(keeper, static_cast<int64_t>(state_bytes_));
  }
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
    if (best_count(tile) != recorded_[index] || ranked.empty()) continue;
    const CopySet best =
        copies_to_keep({ranked.data(), ranked.size()}, membership_.most_copies(), membership_);
    if (best.size() == membership_.most_copies() && !is_stranded(index, best)) {
      tile.keepers = best;
      // A drain may be counting on the spare copies. A tile that was moving when its job was
      // cancelled is on two pairs, and must not be left with one of each.
      tile.has_spares =
          ranked.size() > best.size() && membership_.leaving().empty() &&
          (is_final(recorded_[index]) || membership_.ring().are_neighbours(best[0], best[1]));
    }
    for (const WorkerNumber keeper : tile.keepers) {
      if (best.contains(keeper) || !membership_.can_write(keeper)) continue;
      stand_ins.resize(tiles_.size(), kNoWorker);
      stand_ins[index] = keeper;
    }
  }
}

std::set<WorkerNumber> FilmLedger::too_slow_to_help() const {
  double threads = 0;
  for (const WorkerNumber home : membership_.homes()) threads += membership_[home].record.threads();
  std::set<WorkerNumber> workers;
  for (const WorkerNumber worker : membership_.up()) {
    const double speed = membership_.speed(worker);
    if (speed < 1 && speed * static_cast<double>(paths_left_) < kPathsWorthASlowThread * threads)
      workers.insert(worker);
  }
  return workers;
}

bool FilmLedger::shun(std::set<WorkerNumber> workers, bool are_only_slow) {
  if (workers == shunned_ && (workers.empty() || are_only_slow == shuns_the_slow_)) return false;
  shuns_the_slow_ = are_only_slow;
  shunned_ = std::move(workers);
  return true;
}

std::set<WorkerNumber> FilmLedger::laggards(bool blames_sources) const {
  std::set<WorkerNumber> workers;
  for (uint32_t index = 0; index < tiles_.size(); ++index) {
    const Tile& tile = tiles_[index];
    const Copy best = best_copy(tile, [](WorkerNumber) { return true; });
    if (is_stored(index) || (is_final(recorded_[index]) && is_final(best.samples))) continue;
    const auto lacks_it = [&](WorkerNumber keeper) {
      return best.samples > 0 && std::ranges::count(tile.copies, Copy{keeper, best.samples}) == 0;
    };
    const auto* const lacking = std::ranges::find_if(tile.keepers, lacks_it);
    if (lacking == tile.keepers.end()) {
      workers.insert(moves_.first_keeper(index));
    } else if (blames_sources) {
      workers.insert(best.worker);
    } else {
      workers.insert(*lacking);
    }
  }
  workers.erase(kNoWorker);
  return workers;
}

std::optional<FilmLedger::Copy> FilmLedger::last_copy(uint32_t tile) const {
  if (!membership_.has_notices()) return {};
  std::optional<Copy> last;
  for (const Copy& copy : tiles_[tile].copies) {
    if (copy.samples != recorded_[tile] || !membership_.is_up(copy.worker)) continue;
    if (membership_.is_staying(copy.worker)) return {};
    if (membership_[copy.worker].has_notice) last = copy;
  }
  return last;
}

// A keeper waits for any state that it is told of. So a shunned worker's is named only if no other
// has the recorded count, or if that worker is still the first keeper, and so will not trace it
// again.
FilmLedger::Copy FilmLedger::source_for(WorkerNumber worker, uint32_t tile) const {
  const Copy best = best_copy(tiles_[tile], [&](WorkerNumber other) { return other != worker; });
  // A state with no source is never fetched, and not traced either.
  if (is_left_to_the_store(tile)) return {kNoWorker, samples_};
  // A later state is no substitute, since it may not be recorded before the notice is over.
  if (const std::optional<Copy> last = last_copy(tile)) return *last;
  if (!shunned_.contains(best.worker)) return best;
  const Copy sound = best_copy(tiles_[tile], [&](WorkerNumber other) {
    return other != worker && (other == tiles_[tile].keepers[0] || !shunned_.contains(other));
  });
  const auto is_own = [&](WorkerNumber other) { return other == worker; };
  return max(sound.samples, best_copy(tiles_[tile], is_own).samples) >= recorded_[tile] ? sound
                                                                                        : best;
}

bool FilmLedger::lacks_a_third_copy(const Tile& tile, uint32_t samples) const {
  const auto has_it = [&](const Copy& copy) {
    return copy.samples == samples && membership_.is_staying(copy.worker);
  };
  return tile.keepers.size() == CopySet::kMost &&
         std::ranges::count_if(tile.copies, has_it) < CopySet::kMost;
}

std::vector<uint32_t> FilmLedger::recordable() const {
  const bool is_one_copy_enough = copies_to_record() == 1;
  const bool is_one_domain_enough = spread().domains == 1;
  std::vector<uint32_t> counts = recorded_;
  for (size_t index = 0; index < tiles_.size(); ++index) {
    if (is_stored(static_cast<uint32_t>(index))) counts[index] = samples_;
    for (const Copy& one : tiles_[index].copies) {
      if (one.samples <= counts[index] || !membership_.is_staying(one.worker)) continue;
      if (lacks_a_third_copy(tiles_[index], one.samples)) continue;
      const auto is_twin = [&](const Copy& other) {
        return other.samples == one.samples && membership_.is_staying(other.worker) &&
               (is_one_domain_enough ? one.worker != other.worker
                                     : membership_.are_apart(one.worker, other.worker));
      };
      if (is_one_copy_enough || std::ranges::any_of(tiles_[index].copies, is_twin))
        counts[index] = one.samples;
    }
  }
  if (!accepts_lone_arrears_ || !arrears_) return counts;
  for (const auto& [index, owed] : *arrears_) {
    if (counts[index] < owed) counts[index] = max(counts[index], best_count(tiles_[index]));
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
    if (recorded_[tile] > 0 && !is_stored(tile) && holders(tile).empty()) lost.push_back(tile);
  }
  return lost;
}

size_t FilmLedger::count_relying_on(WorkerNumber worker, bool may_have_any) const {
  std::set<uint32_t> tiles;
  if (worker < reports_.size()) tiles.insert(reports_[worker].begin(), reports_[worker].end());
  if (may_have_any) tiles.insert(patches_.order().begin(), patches_.order().end());
  return std::ranges::count_if(tiles, [&](uint32_t tile) {
    if (is_left_to_the_store(tile)) return false;
    const auto is_own = [&](WorkerNumber other) { return other == worker; };
    if (best_copy(tiles_[tile], is_own).samples > recorded_[tile] &&
        !membership_[worker].has_notice)
      return true;
    return (may_have_any ||
            std::ranges::count(tiles_[tile].copies, Copy{worker, recorded_[tile]}) > 0) &&
           recorded_[tile] > 0 &&
           membership_.staying_copies_among(holders(tile), spread()) <
               membership_.copies_to_leave(worker, spread());
  });
}

size_t FilmLedger::count_last_copies_on(WorkerNumber worker) const {
  if (worker >= reports_.size()) return 0;
  const auto is_in_service = std::bind_front(&Membership::is_in_service, &membership_);
  return std::ranges::count_if(reports_[worker], [&](uint32_t tile) {
    return !is_left_to_the_store(tile) &&
           best_copy(tiles_[tile], is_in_service).samples < recorded_[tile] &&
           std::ranges::count(tiles_[tile].copies, Copy{worker, recorded_[tile]}) > 0;
  });
}

bool FilmLedger::has_every_final_state() const {
  return std::ranges::all_of(tiles_, [&](const Tile& tile) { return is_final(best_count(tile)); });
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
  Copy theirs = refined->best_copy(refined->tiles_.at(tile), anyone);
  // Samples can be traced again, so no keeper waits for a store that is in trouble.
  if (!refined->is_final(theirs.samples) && refined->is_stored(tile) &&
      refined->stored_->can_be_read())
    theirs = {kNoWorker, refined->samples_};
  return theirs.samples > best_count(tiles_[tile]) ? theirs : Copy{};
}

// Whether both keepers have the recorded state, and nobody has any other state.
bool FilmLedger::is_at_rest(uint32_t index) const {
  const Tile& tile = tiles_[index];
  const auto is_served = [&](WorkerNumber keeper) {
    return recorded_[index] == 0 || std::ranges::count(tile.copies, keeper, &Copy::worker) > 0;
  };
  const auto is_recorded = [&](const Copy& copy) { return copy.samples == recorded_[index]; };
  const bool is_safe =
      is_left_to_the_store(index) ||
      ((stored_ == nullptr || is_stored(index)) && std::ranges::all_of(tile.keepers, is_served));
  return is_safe && std::ranges::all_of(tile.copies, is_recorded);
}

WorkerNumber FilmLedger::storer_of(uint32_t tile) const {
  if (!is_to_be_stored(tile)) return kNoWorker;
  const CopySet& keepers = tiles_[tile].keepers;
  const auto* const able =
      std::ranges::find_if(keepers, std::bind_front(&Membership::reaches_the_store, &membership_));
  return able != keepers.end() ? *able : keepers[0];
}

// The result is in the order of the patches.
std::vector<Backlog> FilmLedger::backlogs(std::span<const uint32_t> counts) const {
  std::vector<Backlog> backlogs(membership_.size());
  for (uint32_t index = 0; index < tiles_.size(); ++index) {
    const WorkerNumber first = moves_.first_keeper(index);
    const uint32_t count = counts[index];
    if (first == kNoWorker) continue;
    Backlog& backlog = backlogs[first];
    backlog.patch_paths += grid_.rect(index).area() * samples_;
    if (is_final(count)) continue;
    backlog.paths += grid_.rect(index).area() * (samples_ - count);
    const uint32_t pass = pass_of(count, samples_);
    if (pass < backlog.pass) std::tie(backlog.pass, backlog.tiles_in_pass) = std::pair(pass, 0);
    if (pass == backlog.pass) ++backlog.tiles_in_pass;
  }
  const std::set<WorkerNumber> too_slow = too_slow_to_help();
  std::vector<Backlog> of_those_up;
  for (const WorkerNumber worker : by_domain(membership_.up(), membership_)) {
    Backlog& backlog = of_those_up.emplace_back(backlogs[worker]);
    backlog.worker = worker;
    const bool only_straggles = membership_[worker].is_straggler &&
                                !membership_[worker].quarantine &&
                                membership_[worker].hindrance.empty();
    backlog.may_steal =
        membership_.is_staying(worker) && !too_slow.contains(worker) &&
        (!membership_.is_relieved(worker) || (only_straggles && pixels_without_a_sample_ == 0));
  }
  return of_those_up;
}

}  // namespace ferry
