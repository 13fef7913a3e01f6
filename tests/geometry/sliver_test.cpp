#include "geometry/sliver.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "support/hostile_scene.h"

namespace ferry::testing {
namespace {

bool holds(const Box& box, Vec3f point) { return !intersection(box, {point, point}).empty(); }

// Its third corner is beside any place on its long edge.
Corners random_sliver(Random& random) {
  const double length = std::exp2(random.uniform(-20, 20));
  const Vec3d start = random_direction(random) * (length * std::exp2(random.uniform(-4, 10)));
  const Vec3d along = normalize(random_direction(random) * 0.5 + Vec3d{1, -1, 0.5}) * length;
  const Vec3d aside = random_direction(random) * (length * std::exp2(random.uniform(-30, -8)));
  const double place = random.chance(0.5f) ? 0 : random.uniform();
  return {to_float(start), to_float(start + along * place + aside), to_float(start + along)};
}

TEST(Slivers, AreTheTrianglesThatFillLittleOfTheirBoxes) {
  EXPECT_TRUE(is_sliver({{{0, 0, 0}, {0.01f, 0, 0}, {5, 4, 3}}}));
  EXPECT_TRUE(is_sliver({{{0, 0, 0}, {1, 1, 1}, {2, 2, 2}}}));
  EXPECT_FALSE(is_sliver({{{0, 0, 0}, {0.01f, 0, 0}, {0, 0, 300}}}));
  EXPECT_FALSE(is_sliver({{{1, 0, 0}, {0, 1, 0}, {0, 0, 1}}}));
}

TEST(Slivers, PiecesHoldEveryPointAndLittleElse) {
  Random random(1);
  for (int number = 0; number < 2000; ++number) {
    const Corners p = random_sliver(random);
    const SliverPieces pieces = pieces_of_sliver(p);
    float area = 0;
    for (const Box& piece : pieces) {
      ASSERT_EQ(intersection(piece, own_box(p)), piece);
      area += piece.half_area();
    }
    ASSERT_LT(area, own_box(p).half_area() / 8);
    for (int probe = 0; probe < 60; ++probe) {
      const Vec3d on_edge = mix(to_double(p[probe % 3]), to_double(p[(probe + 1) % 3]),
                                probe < 3 ? 0.0 : double{random.uniform()});
      const Vec3f point = to_float(
          mix(on_edge, to_double(p[(probe + 2) % 3]), probe < 30 ? 0.0 : double{random.uniform()}));
      ASSERT_TRUE(
          std::ranges::any_of(pieces, [&](const Box& piece) { return holds(piece, point); }));
    }
  }
}

TEST(Slivers, APartOfTheBoxThatNoPieceReachesIsNotNeeded) {
  const Corners wire = {{{0, 0, 0}, {0.01f, 0, 0}, {8, 8, 8}}};
  EXPECT_TRUE(needed_of(wire, {{5, 0, 0}, {8, 3, 8}}).empty());
  const Box end = needed_of(wire, {{6.1f, 0, 0}, {8, 8, 8}});
  EXPECT_TRUE(holds(end, {6.1f, 6.1f, 6.1f}) && holds(end, {8, 8, 8}));
  EXPECT_FALSE(holds(end, {7, 5.5f, 7}));

  const Corners plump = {{{0, 0, 0}, {8, 0, 0}, {0, 8, 0}}};
  const Box corner{{6, 6, 0}, {8, 8, 0}};
  EXPECT_EQ(needed_of(plump, corner), corner);
}

}  // namespace
}  // namespace ferry::testing
