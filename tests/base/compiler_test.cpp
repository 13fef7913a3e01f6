#include <gtest/gtest.h>

#include <array>

// What the build's flags must guarantee. At -O3 gcc 12 fails both unless told not to vectorise.
namespace ferry {
namespace {

using Pair = std::array<double, 2>;

void round_to_float(const Pair& exact, Pair& rounded) {
  const auto x = static_cast<float>(exact[0]);
  const auto y = static_cast<float>(exact[1]);
  rounded = {x, y};
}

void multiply_and_alternate(const Pair& a, const Pair& b, const Pair& c, Pair& result) {
  result = {a[0] * b[0] - c[0], a[1] * b[1] + c[1]};
}

// Keeps the compiler from working the answer out in advance.
template <typename Function>
Function* opaque(Function* function) {
  Function* volatile hidden = function;
  return hidden;
}

TEST(Compiler, RoundsToFloatWhereTheSourceDoes) {
  Pair rounded{};
  opaque(round_to_float)({1 + 0x1p-40, 2 + 0x1p-40}, rounded);
  EXPECT_EQ(rounded, (Pair{1, 2}));
}

TEST(Compiler, RoundsAProductBeforeAddingToIt) {
  const Pair factor = {1 + 0x1p-40, 1 + 0x1p-40};
  Pair result{};
  opaque(multiply_and_alternate)(factor, factor, {1 + 0x1p-39, -1 - 0x1p-39}, result);
  EXPECT_EQ(result, (Pair{0, 0}));
}

}  // namespace
}  // namespace ferry
