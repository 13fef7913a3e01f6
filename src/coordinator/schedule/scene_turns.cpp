#include "coordinator/schedule/scene_turns.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "base/units.h"

namespace ferry {
namespace {

// Regions are read, hashed and checked about this fast, and a turn spends a tenth of its time so.
constexpr double kLoadedBytesPerSecond = 100 * kMegabyte;
constexpr double kTurnOverLoading = 10;
// A stop may throw away as much work as it took to record the first progress.
constexpr int kTurnOverStopping = 5;
// Between two long rounds of guests, a seated scene has at least twice the time to load itself.
constexpr int kTurnOverLeastRest = 5;

}  // namespace

Duration SceneTurns::turn_for(Size scene) {
  const std::chrono::duration<double> loading(static_cast<double>(scene.bytes) /
                                              kLoadedBytesPerSecond);
  return std::clamp(std::chrono::duration_cast<Duration>(kTurnOverLoading * loading), kLeastTurn,
                    kLongestTurn);
}

Duration SceneTurns::Scene::turn() const {
  return std::clamp(kTurnOverStopping * lost_at_a_stop, turn_for(size), kLongestTurn);
}

std::map<uint32_t, std::string> SceneTurns::review(std::span<const Claim> claims, Size room,
                                                   Instant now) {
  take_claims(claims, now);
  for (Scene* next : queue(now)) {
    if (!seat(*next, room, now)) break;
  }
  open_what_fits(nullptr, room);
  if (Scene* guest = choose_guest(now)) open_what_fits(guest, room);
  std::map<uint32_t, std::string> reasons;
  for (size_t rank = 0; rank < claims.size(); ++rank) {
    if (!admits(claims[rank], rank, now)) reasons[claims[rank].job] = explain(claims[rank]);
  }
  return reasons;
}

void SceneTurns::take_claims(std::span<const Claim> claims, Instant now) {
  std::map<std::string, Scene> earlier = std::exchange(scenes_, {});
  for (size_t rank = 0; rank < claims.size(); ++rank) {
    const Claim& claim = claims[rank];
    const auto [entry, is_first] =
        scenes_.try_emplace(claim.scene, Scene{.since = now, .last_still = now});
    Scene& scene = entry->second;
    Scene& before = earlier.try_emplace(claim.scene, scene).first->second;
    if (is_first) {
      scene = before;
      scene.name = claim.scene_name;
      scene.size = claim.size;
      scene.rank = rank;
      scene.small_rank.reset();
      scene.traces_small_job = false;
      scene.traced_jobs.clear();
    }
    before.traced_jobs.erase(claim.job);
    if (claim.is_small && !scene.small_rank) scene.small_rank = rank;
    if (!claim.is_tracing) continue;
    scene.traced_jobs.insert(claim.job);
    scene.traces_small_job |= claim.is_small;
    scene.has_progress |= claim.has_progress;
  }
  for (auto& [id, scene] : scenes_) {
    const Scene& before = earlier.at(id);
    const bool has_ended_a_job = !before.traced_jobs.empty();
    scene.has_progress = !scene.traced_jobs.empty() && (scene.has_progress || has_ended_a_job);
    if (scene.has_progress && !before.has_progress) scene.time_to_progress = now - scene.last_still;
    if (scene.traced_jobs.empty()) {
      scene.last_still = now;
      scene.lost_at_a_stop = scene.time_to_progress;
    }
    // The time for which it is paused for a guest is not taken from its turn.
    if (scene.is_seated && !scene.is_open) scene.since += now - last_review_;
  }
  last_review_ = now;
}

bool SceneTurns::is_overdue(const Scene& scene, Instant now) {
  return now - scene.since >= kPatience * turn_for(scene.size);
}

bool SceneTurns::may_stop(const Scene& scene, Instant now) {
  return scene.traced_jobs.empty() || scene.has_progress || now - scene.last_still >= kLongestTurn;
}

// Returns the scenes without a seat: the overdue in the order they came, then the rest by rank.
std::vector<SceneTurns::Scene*> SceneTurns::queue(Instant now) {
  std::vector<Scene*> queue;
  for (auto& [id, scene] : scenes_) {
    if (!scene.is_seated) queue.push_back(&scene);
  }
  std::ranges::sort(queue, {}, [&](const Scene* scene) {
    return std::pair(is_overdue(*scene, now) ? scene->since : Instant::max(), scene->rank);
  });
  return queue;
}

// Seats `next` if unseating others makes enough room for it. One scene alone always fits.
bool SceneTurns::seat(Scene& next, Size room, Instant now) {
  std::vector<Scene*> yielding;
  std::optional<Size> kept;
  for (auto& [id, scene] : scenes_) {
    if (!scene.is_seated) continue;
    if (now - scene.since >= scene.turn() && may_stop(scene, now) &&
        (next.rank < scene.rank || is_overdue(next, now))) {
      yielding.push_back(&scene);
    } else {
      kept = kept.value_or(Size{}) + scene.size;
    }
  }
  Size size = kept.value_or(Size{}) + next.size;
  if (kept && !size.fits(room)) return false;
  std::ranges::sort(yielding, {}, &Scene::rank);
  for (Scene* scene : yielding) {
    if ((size + scene->size).fits(room)) {
      size = size + scene->size;
    } else {
      scene->is_seated = false;
      scene->since = now;
    }
  }
  next.is_seated = true;
  next.since = now;
  return true;
}

// An unseated scene that fits in the memory left over is traced too, but holds no seat.
void SceneTurns::open_what_fits(Scene* guest, Size room) {
  std::vector<Scene*> order;
  for (auto& entry : scenes_) order.push_back(&entry.second);
  std::ranges::sort(order, {}, [&](const Scene* scene) {
    return std::tuple(scene != guest, !scene->is_seated, scene->since, scene->rank);
  });
  Size size;
  for (Scene* scene : order) {
    scene->is_open = scene == order.front() || (size + scene->size).fits(room);
    if (scene->is_open) size = size + scene->size;
  }
  std::ranges::stable_sort(order, {}, [](const Scene* scene) {
    return std::pair(!scene->traces_small_job, scene->small_rank);
  });
  for (Scene* scene : order) {
    scene->fits_without_replicas =
        !scene->is_open && scene->small_rank &&
        (size + scene->size).without_replicas().fits(room.without_replicas());
    if (scene->fits_without_replicas) size = size + scene->size;
  }
}

// Each scene visits once in a round, and stays until the jobs that it has started are done.
SceneTurns::Scene* SceneTurns::choose_guest(Instant now) {
  if (const auto guest = scenes_.find(guest_); guest != scenes_.end()) {
    Scene& scene = guest->second;
    const bool is_busy = scene.traces_small_job || scene.small_rank == 0;
    const Duration stay = is_busy ? scene.turn() : kVisit;
    if (scene.needs_a_visit() && (now - scene.last_visit < stay || !may_stop(scene, now)))
      return &scene;
  }
  const bool in_round = !guest_.empty();
  guest_.clear();
  const Instant round_start = in_round ? round_start_ : now;
  Scene* next = nullptr;
  for (auto& [id, scene] : scenes_) {
    // A scene whose jobs come and go must not keep a round from ending.
    const bool has_had_its_visit = scene.last_visit >= round_start || scene.since > round_start;
    if (!scene.needs_a_visit() || has_had_its_visit || !may_visit(scene, in_round, now)) continue;
    if (next != nullptr && next->small_rank < scene.small_rank) continue;
    next = &scene;
    guest_ = id;
  }
  if (next != nullptr) {
    next->last_visit = now;
    round_start_ = round_start;
  } else if (in_round) {
    round_end_ = now;
  }
  return next;
}

bool SceneTurns::may_visit(const Scene& guest, bool in_round, Instant now) const {
  const Duration round = round_end_ - round_start_;
  return std::ranges::all_of(scenes_, [&](const auto& entry) {
    const Scene& host = entry.second;
    if (!host.is_seated) return true;
    if (host.small_rank && host.small_rank < guest.small_rank) return false;
    const Duration rest =
        guest.small_rank == 0 ? std::min(round, turn_for(host.size) / kTurnOverLeastRest) : round;
    return in_round || (may_stop(host, now) && now - round_end_ >= rest);
  });
}

bool SceneTurns::admits(const Claim& claim, size_t rank, Instant now) const {
  const Scene& scene = scenes_.at(claim.scene);
  if (claim.scene != guest_)
    return scene.is_open || (claim.is_small && scene.fits_without_replicas);
  return claim.is_small && (claim.is_tracing || rank == 0 || now - scene.last_visit < kVisit);
}

std::string SceneTurns::explain(const Claim& claim) const {
  std::set<std::string> names;
  for (const auto& [id, scene] : scenes_) {
    if (id != claim.scene && (scene.is_open || scene.is_seated)) names.insert(scene.name);
  }
  return fmt::format(
      "scene {} waits for its turn: it does not fit in the workers' memory beside {}",
      claim.scene_name, fmt::join(names, ", "));
}

}  // namespace ferry
