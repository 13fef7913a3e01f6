// The part of FilmLedger that turns its choices into the workers' plans.

#include "coordinator/film/film_ledger.h"

namespace ferry {

// A keeper in any trouble but slowness may never finish, and one with no room may store no state.
bool FilmLedger::may_finish(const Tile& tile, WorkerNumber keeper) const {
  return membership_.can_write(keeper) && membership_[keeper].hindrance.empty() &&
         (shuns_the_slow_ || !shunned_.contains(keeper)) && excess_on(tile, keeper) == 0;
}

pb::TilePlan::Yield FilmLedger::review_move(uint32_t index, bool is_traced) {
  const WorkerNumber keeper = moves_.first_keeper(index);
  const WorkerNumber heir = tiles_[index].keepers[0];
  if (keeper == heir) return pb::TilePlan::KEEP;
  if (is_traced && may_finish(tiles_[index], keeper)) {
    moves_.move_when_yielded(index, heir);
  } else {
    moves_.move_at_once(index, heir);
  }
  if (moves_.first_keeper(index) == heir) return pb::TilePlan::KEEP;
  has_moving_tiles_ = true;
  return membership_[keeper].is_straggler ? pb::TilePlan::HURRY : pb::TilePlan::FINISH;
}

void FilmLedger::publish(const FilmLedger* refined, uint64_t revision, bool is_traced) {
  assignments_.resize(membership_.size());
  std::vector<std::vector<Duty>> all_duties(assignments_.size());
  for (size_t worker = 0; worker < assignments_.size(); ++worker)
    all_duties[worker].reserve(assignments_[worker].duties.size());
  std::vector<uint32_t> counts;
  counts.reserve(tiles_.size());
  for (const Tile& tile : tiles_) counts.push_back(best_count(tile));
  room_.clear();
  inherited_packs_.clear();
  has_moving_tiles_ = false;
  for (const uint32_t index : patches_.order()) {
    Tile& tile = tiles_[index];
    promise_room(tile);
    const pb::TilePlan::Yield yield = review_move(index, is_traced && !is_final(counts[index]));
    const bool has_spares = std::exchange(tile.has_spares, false);
    const Copy inherited = inheritance(refined, index);
    const bool inherits = inherited.samples > 0;
    if (!is_traced && !inherits && !has_spares && is_at_rest(index)) continue;
    const WorkerNumber storer = storer_of(index);
    uint32_t pack = 0;
    if (inherits && inherited.worker == kNoWorker)
      pack = static_cast<uint32_t>(
                 hash_text(inherited_packs_[index] = refined->address_in_store(index))) |
             1;
    const auto tell = [&](WorkerNumber worker, pb::TilePlan::Duty duty, WorkerNumber partner) {
      if (worker == kNoWorker) return;
      std::vector<Duty>& duties = all_duties[worker];
      if (!duties.empty() && duties.back().tile == index) return;
      duties.push_back(
          {index, duty, partner, recorded_[index], inherits ? inherited : source_for(worker, index),
           inherits, has_spares && duty == pb::TilePlan::NONE && membership_.can_write(worker),
           worker == storer, pack, duty == pb::TilePlan::FIRST ? yield : pb::TilePlan::KEEP});
    };
    const WorkerNumber first = moves_.first_keeper(index);
    tell(first, pb::TilePlan::FIRST, tile.keepers[first == tile.keepers[0] ? 1 : 0]);
    for (const WorkerNumber keeper : tile.keepers) tell(keeper, pb::TilePlan::SECOND, first);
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
    tile.set_is_to_store(duty.is_to_store);
    tile.set_yield(duty.yield);
    if (duty.pack != 0) tile.set_source_in_store(inherited_packs_.at(duty.tile));
  }
}

}  // namespace ferry
