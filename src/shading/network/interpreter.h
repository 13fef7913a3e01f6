#pragma once

#include "base/math/lanes.h"
#include "shading/network/program.h"

namespace ferry {

using StepOperands = std::array<Floats, ProgramStep::kMostOperands>;

// Where a program runs: at hits, over texels, or on a surface that is being displaced.
class Surroundings {
 public:
  virtual ~Surroundings() = default;

  // Of a step from Operation::kInput on. Results that it does not set are zero.
  virtual void perform(const ProgramStep& step, const StepOperands& operands,
                       std::span<Floats> results) = 0;

 protected:
  static void put(const WideVec3& value, std::span<Floats> results) {
    results[0] = value.x;
    results[1] = value.y;
    results[2] = value.z;
  }
};

// Runs a sound program in all eight lanes. A result that is not finite becomes zero, so no step
// ever sees one. Each thread keeps room for the largest program that it has run, and so the
// surroundings must not run another.
void run_program(std::span<const ProgramStep> steps, Surroundings& surroundings);

}  // namespace ferry
