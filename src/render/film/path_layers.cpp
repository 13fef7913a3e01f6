#include "render/film/path_layers.h"

namespace ferry {
namespace {

PathEvent glossy_event(const LobeShares& lobes, int channel, float u) {
  if (lobes.is_through) return PathEvent::kRoughGlass;
  if (u < lobes.coat[channel]) return PathEvent::kGlossyCoat;
  return u < lobes.coat[channel] + lobes.sheen[channel] ? PathEvent::kSheen : PathEvent::kGlossy;
}

}  // namespace

PathLayers::PathLayers(std::span<const PathLayer> layers, const LightGroups& groups)
    : takers_(groups.names().size() + 1) {
  const PathAutomaton automaton(layers);
  for (State state = 0; state != automaton.state_count(); ++state) {
    for (int event = 0; event < kPathEvents; ++event) {
      next_[state][event] = automaton.after(state, static_cast<PathEvent>(event));
      if (next_[state][event] != state) is_unsettled_.set(state);
    }
    for (const PathEvent lobe : {PathEvent::kGlossyCoat, PathEvent::kSheen})
      tells_reflections_apart_ |= after(state, lobe) != after(state, PathEvent::kGlossy);
  }
  for (size_t group = 0; group < groups.names().size(); ++group) {
    const std::string& name = groups.names()[group];
    PathAutomaton::Layers open = 0;
    for (size_t i = 0; i < layers.size(); ++i) {
      if (layers[i].group.empty() || layers[i].group == name) open |= PathAutomaton::Layers{1} << i;
    }
    for (State state = 0; state != automaton.state_count(); ++state) {
      takers_[group][state] = automaton.with_light(state, name) & open;
      if (group == 0) takers_.back()[state] = automaton.with_glow(state) & open;
    }
  }
}

bool PathLayers::are_settled(const PathStates& states) const {
  for (int channel = 0; channel < 3; ++channel) {
    const auto [diffuse, rest] = states.of(channel);
    if (is_unsettled_[diffuse] || is_unsettled_[rest]) return false;
  }
  return true;
}

PathStates PathLayers::after(const PathStates& states, PathEvent event) const {
  PathStates next = states;
  for (int channel = 0; channel < 3; ++channel) {
    const auto [diffuse, rest] = states.of(channel);
    next.set(channel, {after(diffuse, event), after(rest, event)});
  }
  return next;
}

PathStates PathLayers::after(const PathStates& states, const LobeShares& lobes, Vec2f u) const {
  const PathEvent matte = lobes.is_through ? PathEvent::kTranslucency : PathEvent::kDiffuse;
  PathStates next = states;
  for (int channel = 0; channel < 3; ++channel) {
    const auto [diffuse, rest] = states.of(channel);
    const float share = states.diffuse_share(channel);
    const PathEvent glossy = glossy_event(lobes, channel, u.x);
    if (diffuse == rest || share == 0 || share == 1) {
      const State only = share == 1 ? diffuse : rest;
      next.set(channel, {after(only, matte), after(only, glossy)});
      next.set_diffuse_share(channel, lobes.diffuse[channel]);
    } else {
      const PathEvent event = u.y < lobes.diffuse[channel] ? matte : glossy;
      next.set(channel, {after(diffuse, event), after(rest, event)});
    }
  }
  return next;
}

void PathLayers::add_light(const Contribution& light, Sum* sums) const {
  // What glows counts as a light once it has been put in a group.
  const bool is_glow = light.group == 0 && light.states.ends_in_glow();
  const auto& takers = is_glow ? takers_.back() : takers_[light.group];
  for (int channel = 0; channel < 3; ++channel) {
    const auto add = [&](State state, Sum part) {
      for (PathAutomaton::Layers rest = takers[state]; rest != 0; rest &= rest - 1)
        sums[3 * std::countr_zero(rest) + channel] += part;
    };
    const PathStates::Pair states = light.states.of(channel);
    const Sum diffuse = to_sum(light.color[channel] * light.states.diffuse_share(channel));
    add(states.diffuse, diffuse);
    add(states.rest, to_sum(light.color[channel]) - diffuse);
  }
}

}  // namespace ferry
