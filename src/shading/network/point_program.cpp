#include "shading/network/point_program.h"

#include "shading/network/interpreter.h"

namespace ferry {
namespace {

class PointSurroundings final : public Surroundings {
 public:
  explicit PointSurroundings(const ProgramPoint& point) : point_(point) {}

  void perform(const ProgramStep& step, const StepOperands& in, std::span<Floats> out) override {
    switch (step.operation) {
      case Operation::kInput: return put(widen(input(static_cast<ProgramInput>(step.detail))), out);
      case Operation::kTexel: out[0] = point_.texel; return;
      case Operation::kTable: out[0] = tabled(in[2][0]); return;
      case Operation::kStore: stored = in[0][0]; return;
      default: return;
    }
  }

  float stored = 0;

 private:
  Vec3f input(ProgramInput which) const {
    switch (which) {
      case ProgramInput::kObjectPosition: return point_.object_position;
      case ProgramInput::kU: return {point_.uvs[0].x, 0, 0};
      case ProgramInput::kV: return {point_.uvs[0].y, 0, 0};
      case ProgramInput::kSecondU: return {point_.uvs[1].x, 0, 0};
      case ProgramInput::kSecondV: return {point_.uvs[1].y, 0, 0};
      default: return {};
    }
  }

  float tabled(float channel) const {
    if (channel < 0 || channel >= static_cast<float>(2 * point_.tabled.size())) return 0;
    const auto number = static_cast<size_t>(channel);
    const auto [first, second] = point_.tabled[number / 2];
    return number % 2 == 0 ? first : second;
  }

  const ProgramPoint& point_;
};

}  // namespace

float run_at_point(std::span<const ProgramStep> steps, const ProgramPoint& point) {
  PointSurroundings surroundings(point);
  run_program(steps, surroundings);
  return surroundings.stored;
}

}  // namespace ferry
