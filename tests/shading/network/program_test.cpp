#include <gtest/gtest.h>

#include "base/error.h"
#include "base/sampling/random.h"
#include "shading/network/interpreter.h"

namespace ferry {
namespace {

using enum Operation;

// Gives the same numbers for every input, and keeps the bits of all that is stored.
struct Recorder final : Surroundings {
  void perform(const ProgramStep& step, const StepOperands& in, std::span<Floats> out) override {
    if (step.operation == kInput) put(given, out);
    if (step.operation == kStore) stored.push_back(bits_of(in[0]));
  }

  WideVec3 given;
  std::vector<Words> stored;
};

TEST(Program, IsRefusedIfItReadsWhatIsNotThere) {
  const ProgramStep input{kInput};
  EXPECT_EQ(Program({input, {kAdd, 0, {1, 2}}}).facts().values, 4);
  for (const ProgramStep wrong :
       {ProgramStep{kAdd, 0, {1, 3}}, ProgramStep{Operation{999}}, ProgramStep{kInput, 99},
        ProgramStep{kCell, 6}, ProgramStep{kPerlin3, 4}, ProgramStep{kLoad, 0x8000},
        ProgramStep{kStore, 999}, ProgramStep{kStore, 0x8007}, ProgramStep{kLookUp, 64}}) {
    EXPECT_THROW(Program({input, wrong}), BadInput);
  }
  EXPECT_THROW(Program(std::vector(ProgramFacts::kMostValues / 2, input)), BadInput);
  EXPECT_THROW(Program(std::vector(ProgramFacts::kMostLookups + 1, ProgramStep{kTexel})), BadInput);
}

TEST(Program, GivesEachLaneFiniteNumbersThatOweNothingToItsNeighbours) {
  ProgramWriter writer;
  writer.input(ProgramInput::kPosition);
  for (size_t number = 1; static_cast<Operation>(number) < kInput; ++number) {
    const int first = writer.add(static_cast<Operation>(number), {0, 1, 2, 0, 1}, 3);
    for (int result = first; result < first + operation_shapes()[number].results; ++result)
      writer.add(kStore, {result, result, result});
  }
  const Program program = std::move(writer).finish();

  Random random(1);
  const auto any_number = [&] {
    const float wild = std::bit_cast<float>(static_cast<uint32_t>(random.below(1U << 16) << 16));
    return random.chance(0.5f) ? random.uniform(-3, 3) : wild;
  };
  for (int round = 0; round < 300; ++round) {
    Recorder together;
    together.given = gather([&](int) { return Vec3f{any_number(), any_number(), any_number()}; });
    run_program(program.steps(), together);
    const int lane = round % kLaneCount;
    Recorder alone;
    alone.given = widen(in_lane(together.given, lane));
    run_program(program.steps(), alone);
    for (size_t i = 0; i < together.stored.size(); ++i) {
      ASSERT_EQ(together.stored[i][lane], alone.stored[i][0]) << i;
      ASSERT_FALSE(any(!isfinite(float_of_bits(together.stored[i])))) << i;
    }
  }
}

}  // namespace
}  // namespace ferry
