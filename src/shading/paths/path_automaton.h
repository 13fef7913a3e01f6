#pragma once

#include <array>
#include <span>

#include "shading/paths/path_expression.h"

namespace ferry {

// A layer of the image that has the light of some paths.
struct PathLayer {
  std::string name;
  std::string expression;
  std::string group;  // If it is given, the layer has only that group's light.
};

// One deterministic automaton for the expressions of all a shot's layers. A path leaves the camera
// in state zero. The states depend on the expressions alone, and on no light, so a ray that is kept
// for the next frame keeps its state. See journal/light-paths.md.
class PathAutomaton {
 public:
  using State = uint8_t;
  using Layers = uint64_t;  // A bit for each.
  static constexpr size_t kMostStates = 128;
  static constexpr size_t kMostLayers = 64;

  // Throws BadInput, with the name of the layer that is wrong or that is one too many.
  explicit PathAutomaton(std::span<const PathLayer> layers);

  size_t state_count() const { return next_.size(); }
  State after(State state, PathEvent event) const { return next_[state][static_cast<int>(event)]; }

  // Those whose expression takes a path that ends, in this state, on a light of that group.
  Layers with_light(State state, std::string_view group) const;
  Layers with_glow(State state) const { return ending_with(state, PathExpression::kGlow); }

 private:
  struct Expression {
    std::string text;
    PathExpression parsed;
    Layers layers;
  };

  // Multiplies the automaton by one more expression's.
  void add(const PathExpression& expression);
  Layers ending_with(State state, int symbol) const;

  std::vector<std::string> labels_;
  std::vector<Expression> expressions_;
  std::vector<std::array<State, kPathEvents>> next_{1};
  std::vector<std::vector<PathExpression::Places>> places_{1};  // By state, then by expression.
};

}  // namespace ferry
