#include "coordinator/scene_turns.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "base/units.h"

namespace ferry {
namespace {

// Regions are read, hashed and checked about this fast, and a turn spends a tenth of its time so.
constexpr double kLoadedBytesPerSecond = 100 * kMegabyte;
constexpr double kTurnOverLoading = 10;

}  // namespace

Duration SceneTurns::turn_for(Size scene) {
  const std::chrono::duration<double> loading(static_cast<double>(scene.bytes) /
                                              kLoadedBytesPerSecond);
  return std::clamp(std::chrono::duration_cast<Duration>(kTurnOverLoading * loading), kLeastTurn,
                    kLongestTurn);
}

std::map<uint32_t, std::string> SceneTurns::review(std::span<const Claim> claims, Size room,
                                                   Instant now) {
  // For bench/scenes.py to compare: "off" traces every scene at once, and "strict" has no guests.
  static const char* const kMode = std::getenv("FERRY_TURNS");
  const std::string_view mode = kMode != nullptr ? kMode : "";
  if (mode == "off") return {};
  take_claims(claims, now);
  for (Scene* next : queue(now)) {
    if (!seat(*next, room, now)) break;
  }
  take_riders(room, now);
  if (mode != "strict") choose_guest(room, now);
  std::map<uint32_t, std::string> reasons;
  for (const Claim& claim : claims) {
    if (!admits(claim, now)) reasons[claim.job] = explain(claim);
  }
  return reasons;
}

void SceneTurns::take_claims(std::span<const Claim> claims, Instant now) {
  std::map<std::string, Scene> earlier = std::exchange(scenes_, {});
  for (const Claim& claim : claims) {
    const auto [entry, is_first] = scenes_.try_emplace(claim.scene, Scene{.since = now});
    Scene& scene = entry->second;
    if (is_first) {
      if (earlier.contains(claim.scene)) scene = earlier.at(claim.scene);
      scene.name = claim.scene_name;
      scene.size = claim.size;
      scene.rank = scenes_.size();
      scene.has_small_job = scene.traces_small_job = false;
    }
    scene.has_small_job |= claim.is_small;
    scene.traces_small_job |= claim.is_small && claim.is_tracing;
  }
}

bool SceneTurns::is_overdue(const Scene& scene, Instant now) const {
  return now - scene.since >= kPatience * turn_for(scene.size);
}

// Those without a seat: the overdue in the order that they came, and then the rest by their claims.
std::vector<SceneTurns::Scene*> SceneTurns::queue(Instant now) {
  std::vector<Scene*> queue;
  for (auto& [id, scene] : scenes_) {
    if (scene.place != Place::kSeated) queue.push_back(&scene);
  }
  std::ranges::sort(queue, {}, [&](const Scene* scene) {
    return std::pair(is_overdue(*scene, now) ? scene->since : Instant::max(), scene->rank);
  });
  return queue;
}

// Nobody gives up a seat unless that makes enough room. One scene alone always fits.
bool SceneTurns::seat(Scene& next, Size room, Instant now) {
  std::vector<Scene*> yielding;
  std::optional<Size> kept;
  for (auto& [id, scene] : scenes_) {
    if (scene.place != Place::kSeated) continue;
    if (now - scene.since >= turn_for(scene.size) &&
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
      scene->place = Place::kWaiting;
      scene->since = now;
    }
  }
  next.place = Place::kSeated;
  next.since = now;
  return true;
}

// A scene that fits in what is left is traced at once, but has no turn to hold up the queue with.
void SceneTurns::take_riders(Size room, Instant now) {
  std::vector<Scene*> waiting = queue(now);
  std::stable_partition(waiting.begin(), waiting.end(),
                        [](const Scene* s) { return s->place == Place::kRiding; });
  Size size = size_of(Place::kSeated);
  for (Scene* scene : waiting) {
    const bool fits = (size + scene->size).fits(room);
    scene->place = fits ? Place::kRiding : Place::kWaiting;
    if (fits) size = size + scene->size;
  }
}

void SceneTurns::choose_guest(Size room, Instant now) {
  const Size traced = size_of(Place::kSeated) + size_of(Place::kRiding);
  const auto would_visit = [&](const Scene& scene) {
    return scene.place == Place::kWaiting && scene.has_small_job &&
           (traced + scene.size).index_bytes <= room.index_bytes;
  };
  if (const auto guest = scenes_.find(guest_); guest != scenes_.end()) {
    const Scene& scene = guest->second;
    const Duration stay = scene.traces_small_job ? turn_for(scene.size) : kVisit;
    if (would_visit(scene) && now - scene.last_visit < stay) return;
  }
  guest_.clear();
  Scene* next = nullptr;
  const auto precedence = [](const Scene& scene) {
    return std::tuple(std::max(scene.last_visit, scene.since), scene.last_visit, scene.rank);
  };
  for (auto& [id, scene] : scenes_) {
    if (!would_visit(scene) || (next != nullptr && precedence(*next) < precedence(scene))) continue;
    next = &scene;
    guest_ = id;
  }
  if (next != nullptr) next->last_visit = now;
}

bool SceneTurns::admits(const Claim& claim, Instant now) const {
  const Scene& scene = scenes_.at(claim.scene);
  if (scene.place != Place::kWaiting) return true;
  if (claim.scene != guest_ || !claim.is_small) return false;
  return claim.is_tracing || now - scene.last_visit < kVisit ||
         std::ranges::none_of(scenes_, [&](const auto& other) {
           return other.first != guest_ && other.second.place == Place::kWaiting &&
                  other.second.has_small_job;
         });
}

std::string SceneTurns::explain(const Claim& claim) const {
  std::set<std::string> names;
  for (const auto& [id, scene] : scenes_) {
    if (scene.place != Place::kWaiting) names.insert(scene.name);
  }
  return fmt::format(
      "scene {} waits for its turn: it does not fit in the workers' memory beside {}",
      claim.scene_name, fmt::join(names, ", "));
}

SceneTurns::Size SceneTurns::size_of(Place place) const {
  Size size;
  for (const auto& entry : scenes_) {
    if (entry.second.place == place) size = size + entry.second.size;
  }
  return size;
}

}  // namespace ferry
