#include "coordinator/schedule/room_turns.h"

#include "coordinator/schedule/fair_share.h"

namespace ferry {
namespace {

// Each job that is overtaken leaves its states on the disks, so a small gain is not worth it.
constexpr uint64_t kFarLess = 8;

template <typename Key>
Instant time_of(const std::map<Key, Instant>& times, const Key& key) {
  const auto found = times.find(key);
  return found == times.end() ? Instant::min() : found->second;
}

}  // namespace

bool has_begun(const Job& job) {
  return job.film().is_started() || job.has_training_tiles() ||
         (job.room().share > 0 && job.frame().was_ever_dealt());
}

bool RoomTurns::is_in_its_turn(const Demand& demand, Instant now) const {
  const auto turn = turns_.find(demand.number());
  if (turn == turns_.end()) return false;
  return seconds(now - turn->second.since) < FairShare::kHorizon ||
         (demand.job->is_tracing() && demand.job->film().progress() <= turn->second.progress &&
          !demand.job->stalls().is_in_trouble());
}

void RoomTurns::arrange(std::vector<Demand>& demands, Instant now) const {
  const auto standing = [&](const Demand& one) {
    return std::tuple(!one.waits || one.room.is_too_large, time_of(sent_back_, one.number()));
  };
  const auto urgency = [&](const Demand& one) {
    return std::tuple(standing(one), -int64_t{one.job->record().priority()});
  };
  const auto sort_by = [&](const auto& key_of) {
    std::vector<std::pair<decltype(key_of(demands[0])), Demand>> keyed;
    keyed.reserve(demands.size());
    for (const Demand& demand : demands) keyed.emplace_back(key_of(demand), demand);
    std::ranges::stable_sort(keyed, {}, [](const auto& entry) { return entry.first; });
    for (size_t i = 0; i < keyed.size(); ++i) demands[i] = std::move(keyed[i].second);
  };
  sort_by([&](const Demand& one) {
    return std::tuple(urgency(one), !has_begun(*one.job), one.job->place());
  });
  std::map<std::string_view, uint64_t> first_work;  // Both are by artist.
  std::map<std::string_view, size_t> ahead;
  sort_by([&](const Demand& one) {
    const uint64_t work = one.job->film().paths_left();
    const uint64_t first = first_work.try_emplace(one.job->record().artist(), work).first->second;
    return std::tuple(urgency(one), work >= first / kFarLess);
  });
  sort_by([&](const Demand& one) {
    const std::string& artist = one.job->record().artist();
    return std::tuple(!is_in_its_turn(one, now), standing(one), ahead[artist]++,
                      time_of(served_at_, artist), one.job->place());
  });
}

void RoomTurns::note_grants(std::span<const Demand> demands, Instant now) {
  RoomTurns next;
  for (const Demand& demand : demands) {
    const std::string& artist = demand.job->record().artist();
    if (demand.room.share == 0) {
      next.served_at_.insert(served_at_.extract(artist));
      next.sent_back_.insert(sent_back_.extract(demand.number()));
      continue;
    }
    next.served_at_[artist] = now;
    next.turns_.insert(turns_.extract(demand.number()));
    next.turns_.try_emplace(demand.number(), Turn{now, demand.job->film().progress()});
  }
  *this = std::move(next);
}

}  // namespace ferry
