#include <gtest/gtest.h>

#include "simulator/restores/restores.h"

namespace ferry::simulator {
namespace {

class Restores : public ::testing::TestWithParam<int> {};

TEST_P(Restores, LoseNothingThatWasAcknowledgedOrBackedUp) {
  EXPECT_EQ(simulate_restores(GetParam()).violation, "")
      << "ferry_simulator --restores --verbose --seed " << GetParam();
}

INSTANTIATE_TEST_SUITE_P(Seeds, Restores, ::testing::Range(1, 11));

}  // namespace
}  // namespace ferry::simulator
