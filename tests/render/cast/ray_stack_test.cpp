#include "render/cast/ray_stack.h"

#include <gtest/gtest.h>

#include "geometry/bvh_builder.h"
#include "support/hostile_scene.h"

namespace ferry::testing {
namespace {

constexpr int32_t kTree = 7;

TEST(RayStack, GoesFrontToBackAndForgetsWhatLiesBeyondACut) {
  std::vector<Box> row;
  for (const float x : {3, 7, 1, 5, 8, 2, 6, 4}) row.push_back({{x, -1, -1}, {x + 0.5f, 1, 1}});
  const Bvh bvh = build_bvh(row, {.leaf_items = 1});
  RayStack stack;
  stack.aim(TriangleRay(Ray{{0, 0, 0}, {1, 0, 0}}), 7.5f);
  stack.push({.tree = kTree});
  stack.open(bvh.nodes[stack.pop().link.index()]);
  stack.cut_at(5.5f);
  for (const float x : {1, 2, 3, 4, 5}) {
    EXPECT_EQ(row[bvh.order[stack.pop().link.index()]].lower.x, x);
    EXPECT_EQ(stack.last().tree, kTree);
  }
  EXPECT_TRUE(stack.is_empty());
}

TEST(RayStack, TakesTheChildrenOfATopNodeInOrderFromEveryOctant) {
  for (int signs = 0; signs < 8; ++signs) {
    const auto sign = [&](int axis) { return (signs >> axis & 1) != 0 ? -1.0f : 1.0f; };
    const Vec3f direction{sign(0), sign(1), sign(2)};
    TopNode node;
    for (int lane = 0; const int place : {3, 7, 1, 5, 2, 6, 4}) {
      const Vec3f centre = direction * static_cast<float>(place);
      node.set_child(lane++, {padded({centre, centre}), {.tree = place}});
    }
    node.set_orders();
    RayStack stack;
    stack.aim(TriangleRay(Ray{{}, direction}), kInfinity);
    stack.open(node);
    for (int place = 1; place <= 7; ++place) EXPECT_EQ(stack.pop().tree, place) << signs;
    EXPECT_TRUE(stack.is_empty());
  }
}

TEST(RayStack, GivesBackAllThatItSpillsInOrder) {
  RayStack stack;
  stack.aim(TriangleRay(Ray{{}, {1, 0, 0}}), 1);
  std::vector<int32_t> expected;
  for (int32_t next = 0; const size_t size : {1000, 300, 700, 0, 100, 0}) {
    while (expected.size() < size) stack.push({.tree = expected.emplace_back(next++)});
    for (; expected.size() > size; expected.pop_back()) {
      while (stack.pop().tree == RayStack::kSpilled) stack.refill();
      ASSERT_EQ(stack.last().tree, expected.back());
    }
  }
  EXPECT_TRUE(stack.is_empty());
}

TEST(RayStack, ReachesEveryBoxWithinAFallingLimit) {
  Random random(2);
  std::vector<Box> boxes;
  for (int i = 0; i < 10'000; ++i) {
    const Vec3f corner = to_float(random_direction(random)) * 2.0f;
    boxes.push_back({corner, corner + abs(to_float(random_direction(random))) * 6.0f});
  }
  const Bvh bvh = build_bvh(boxes, {.leaf_items = 1});
  for (int number = 0; number < 100; ++number) {
    const Box& target = boxes[random.below(boxes.size())];
    const TriangleRay ray(ray_through(random_direction(random) * 20.0, to_double(target.center())));
    std::vector<int> visits(boxes.size());
    RayStack stack;
    stack.aim(ray, kInfinity);
    for (stack.push({.tree = kTree}); !stack.is_empty();) {
      const auto [link, tree] = stack.pop();
      if (tree == RayStack::kSpilled) {
        stack.refill();
        continue;
      }
      ASSERT_EQ(tree, kTree);
      if (!link.is_leaf()) stack.open(bvh.nodes[link.index()]);
      if (link.is_leaf()) ++visits[bvh.order[link.index()]];
      if (random.chance(0.05f)) stack.cut_at(ray.slab.cross(target).near);
    }
    for (size_t i = 0; i < boxes.size(); ++i) {
      const Interval inside = ray.slab.cross(boxes[i]);
      ASSERT_LE(visits[i], 1);
      ASSERT_TRUE(visits[i] == 1 || inside.empty() || inside.near > stack.limit()) << number;
    }
  }
}

}  // namespace
}  // namespace ferry::testing
