#include "shading/paths/path_automaton.h"

#include <algorithm>

#include "base/error.h"

namespace ferry {

PathAutomaton::PathAutomaton(std::span<const PathLayer> layers) {
  FERRY_ASSERT(layers.size() <= kMostLayers);
  for (size_t i = 0; i < layers.size(); ++i) {
    const std::string& text = layers[i].expression;
    const auto known = std::ranges::find(expressions_, text, &Expression::text);
    if (known != expressions_.end()) {
      known->layers |= Layers{1} << i;
      continue;
    }
    try {
      expressions_.push_back({text, PathExpression(text, labels_), Layers{1} << i});
      add(expressions_.back().parsed);
    } catch (const BadInput& error) {
      throw BadInput("the expression of the layer \"{}\": {}", layers[i].name, error.what());
    }
  }
}

void PathAutomaton::add(const PathExpression& expression) {
  std::vector<std::pair<State, PathExpression::Places>> pairs = {{0, expression.start()}};
  decltype(next_) next;
  decltype(places_) places;
  for (size_t state = 0; state < pairs.size(); ++state) {
    const auto [before, own] = pairs[state];
    places.emplace_back(places_[before]).push_back(own);
    next.emplace_back();
    for (int event = 0; event < kPathEvents; ++event) {
      const std::pair target(next_[before][event], expression.after(own, event));
      const size_t number = std::ranges::find(pairs, target) - pairs.begin();
      if (number == kMostStates) {
        throw BadInput("with the layers before it, it needs an automaton of more than {} states",
                       kMostStates);
      }
      if (number == pairs.size()) pairs.push_back(target);
      next[state][event] = static_cast<State>(number);
    }
  }
  next_ = std::move(next);
  places_ = std::move(places);
}

PathAutomaton::Layers PathAutomaton::with_light(State state, std::string_view group) const {
  const auto label = std::ranges::find(labels_, group);
  if (label == labels_.end()) return ending_with(state, PathExpression::kOtherLight);
  return ending_with(state,
                     PathExpression::kFirstLabel + static_cast<int>(label - labels_.begin()));
}

PathAutomaton::Layers PathAutomaton::ending_with(State state, int symbol) const {
  Layers layers = 0;
  for (size_t i = 0; i < expressions_.size(); ++i) {
    if (expressions_[i].parsed.ends_with(places_[state][i], symbol))
      layers |= expressions_[i].layers;
  }
  return layers;
}

}  // namespace ferry
