#include "shading/shot/light_cache_shot.h"

#include <bit>
#include <bitset>

#include "base/error.h"
#include "base/hash.h"
#include "shading/lights/light_groups.h"
#include "shading/paths/path_automaton.h"

namespace ferry {
namespace {

// Unless the shot says otherwise, there is a path for every pixel or two, within these bounds.
// `deep` has twice as many, since a pixel shows the noise of its few cells.
constexpr uint64_t kLeastUsualTraining = 1 << 18;
constexpr uint64_t kMostUsualTraining = 1 << 22;
// A frame with fewer paths than this for each path of its training is a draft.
constexpr uint64_t kPathsForATrainingPath = 12;

// What the layers ask of the light that a path gathers beyond its cut.
struct AskedOfCache {
  PathAutomaton::Layers by_events = 0;  // These depend on what the path met there.
  PathAutomaton::Layers by_group = 0;
  PathAutomaton::Layers by_glow = 0;
};

std::bitset<PathAutomaton::kMostStates> states_beyond(const PathAutomaton& automaton,
                                                      PathAutomaton::State start) {
  std::bitset<PathAutomaton::kMostStates> reached;
  for (std::vector open = {start}; !open.empty();) {
    const PathAutomaton::State from = open.back();
    open.pop_back();
    for (int event = 0; event < kPathEvents; ++event) {
      const PathAutomaton::State next = automaton.after(from, static_cast<PathEvent>(event));
      if (!reached[next]) open.push_back(next);
      reached.set(next);
    }
  }
  return reached;
}

AskedOfCache asked_of_cache(std::span<const PathLayer> layers, const LightGroups& groups) {
  using enum PathEvent;
  using State = PathAutomaton::State;
  const PathAutomaton automaton(layers);
  const size_t count = automaton.state_count();
  // For each state, the takers of each group's lights, and then those of a glow.
  std::vector<std::vector<PathAutomaton::Layers>> takers(count);
  std::bitset<PathAutomaton::kMostStates> at_a_cut;
  for (State state = 0; state != count; ++state) {
    for (const std::string& group : groups.names())
      takers[state].push_back(automaton.with_light(state, group));
    takers[state].push_back(automaton.with_glow(state));
    for (const PathEvent rough : {kDiffuse, kTranslucency, kSubsurface, kGlossy, kGlossyCoat,
                                  kSheen, kHair, kRoughGlass, kVolume})
      at_a_cut.set(automaton.after(state, rough));
  }
  // A path that has been diffused may be cut after any further events.
  for (State state = 0; state != count; ++state) {
    if (at_a_cut[state]) at_a_cut |= states_beyond(automaton, state);
  }
  AskedOfCache asked;
  for (State cut = 0; cut != count; ++cut) {
    if (!at_a_cut[cut]) continue;
    const std::vector<PathAutomaton::Layers>& taken = takers[automaton.after(cut, kDiffuse)];
    asked.by_glow |= taken.front() ^ taken.back();
    for (size_t group = 1; group < groups.names().size(); ++group)
      asked.by_group |= taken.front() ^ taken[group];
    const std::bitset beyond = states_beyond(automaton, cut);
    for (State state = 0; state != count; ++state) {
      for (size_t i = 0; i < taken.size() && beyond[state]; ++i)
        asked.by_events |= taken[i] ^ takers[state][i];
    }
  }
  return asked;
}

}  // namespace

uint32_t training_paths(const Shot& shot) {
  if (shot.light_cache == LightCacheMode::kOff || shot.is_training) return 0;
  if (shot.bounces < (shot.light_cache == LightCacheMode::kDeep ? 1 : 2)) return 0;
  if (shot.light_cache_paths) return *shot.light_cache_paths;
  const uint64_t pixels = uint64_t{shot.width} * shot.height;
  const uint64_t paths = clamp(std::bit_floor(pixels), kLeastUsualTraining, kMostUsualTraining) *
                         (shot.light_cache == LightCacheMode::kDeep ? 2 : 1);
  return pixels * shot.samples < kPathsForATrainingPath * paths ? 0 : static_cast<uint32_t>(paths);
}

Shot training_shot(Shot shot) {
  const uint32_t paths = training_paths(shot);
  FERRY_ASSERT(paths > 0);
  const LightGroups groups(shot);
  const AskedOfCache asked = asked_of_cache(path_layers_of(shot.aovs, groups.names()), groups);
  shot.aovs = {.light_groups = shot.aovs.has_layers_for_groups() || asked.by_group != 0};
  if (asked.by_glow != 0) shot.aovs.paths = {"glow=C.*O"};

  // The pixels take up whatever shape the rounding leaves, so that the view is the frame's.
  const double shape = static_cast<double>(shot.width) / shot.height;
  const double most = min(paths, kMaxResolution);
  shot.height = static_cast<uint32_t>(clamp(std::sqrt(paths / shape), 1.0, most));
  shot.width = clamp(paths / shot.height, 1U, kMaxResolution);
  shot.camera.pixel_aspect *= shape * shot.height / shot.width;
  shot.samples = 1;
  shot.seed = hash_of(shot.seed, paths);
  shot.crop.reset();
  shot.overscan = {};
  shot.half_floats = false;
  shot.exr = {};
  shot.light_cache_paths = paths;
  shot.is_training = true;
  return shot;
}

void check_layers_for_light_cache(const Shot& shot) {
  if (shot.light_cache == LightCacheMode::kOff) return;
  const LightGroups groups(shot);
  const std::vector<PathLayer> layers = path_layers_of(shot.aovs, groups.names());
  const AskedOfCache asked = asked_of_cache(layers, groups);
  if (asked.by_events != 0) {
    throw BadInput(
        "the layer \"{}\" depends on what a path meets after two bounces, which the light cache "
        "does not keep; leave out the layer, or turn \"light_cache\" off",
        layers[std::countr_zero(asked.by_events)].name);
  }
  if (asked.by_group != 0 && groups.names().size() > LightGroups::kMost) {
    throw BadInput(
        "the layer \"{}\" tells light groups apart, and the light cache keeps at most {} beside "
        "the "
        "default; use fewer groups, or turn \"light_cache\" off",
        layers[std::countr_zero(asked.by_group)].name, LightGroups::kMost - 1);
  }
}

}  // namespace ferry
