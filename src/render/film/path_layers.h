#pragma once

#include <bitset>

#include "render/film/contribution.h"
#include "render/film/sum.h"
#include "shading/paths/path_automaton.h"

namespace ferry {

// The rough lobes that have scattered some light together.
struct LobeShares {
  bool is_through = false;
  Rgb diffuse;  // Of all the light.
  Rgb coat;     // These two are of what that leaves.
  Rgb sheen;
};

// Follows paths through a shot's light path expressions, and adds their light to the layers that
// take it. Nothing here changes how a path is sampled, so the beauty keeps its bits.
class PathLayers {
 public:
  PathLayers(std::span<const PathLayer> layers, const LightGroups& groups);

  // If not, a coat and a sheen need no shares of their own.
  bool tells_reflections_apart() const { return tells_reflections_apart_; }
  // Whether no event can change them any more.
  bool are_settled(const PathStates& states) const;
  PathStates after(const PathStates& states, PathEvent event) const;
  // A channel that is still in one state is divided as the lobes are. Otherwise, and among the
  // lobes that are not diffuse, the random `u` chooses one, which is right on average.
  PathStates after(const PathStates& states, const LobeShares& lobes, Vec2f u) const;

  // `sums` has three for each layer.
  void add_light(const Contribution& light, Sum* sums) const;

 private:
  using State = PathAutomaton::State;
  static constexpr size_t kStates = PathAutomaton::kMostStates;
  static_assert(kStates == PathStates::kStateBits + 1, "no ray's state lies outside the tables");

  State after(State state, PathEvent event) const { return next_[state][static_cast<int>(event)]; }

  std::array<std::array<State, kPathEvents>, kStates> next_{};
  std::bitset<kStates> is_unsettled_;
  bool tells_reflections_apart_ = false;
  // The layers that take a path which ends in each state: for each group's lights, then for glows.
  std::vector<std::array<PathAutomaton::Layers, kStates>> takers_;
};

}  // namespace ferry
