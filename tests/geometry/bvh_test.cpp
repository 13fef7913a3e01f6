#include <gmock/gmock.h>

#include <numeric>

#include "geometry/bvh_builder.h"
#include "support/hostile_scene.h"

namespace ferry::testing {
namespace {

enum class Layout { kScattered, kIdentical, kFlat, kFarAway, kExponential };

std::vector<Box> make_boxes(Layout layout, size_t count) {
  Random random(count);
  std::vector<Box> boxes;
  for (size_t i = 0; i < count; ++i) {
    Vec3f corner = to_float(random_direction(random)) * 10.0f;
    Vec3f size = abs(to_float(random_direction(random)));
    if (layout == Layout::kIdentical) corner = size = {1, 2, 3};
    if (layout == Layout::kFlat) corner.y = size.y = 0;
    if (layout == Layout::kFarAway) corner += {5e5f, -5e5f, 5e5f};
    if (layout == Layout::kExponential) {
      corner = size = Vec3f{1, 1, 1} * std::ldexp(1.0f, static_cast<int>(i % 130) - 91);
    }
    boxes.push_back({corner, corner + size});
  }
  return boxes;
}

class Trees : public ::testing::TestWithParam<std::tuple<Layout, size_t, uint32_t, Heuristic>> {
 protected:
  const std::vector<Box> boxes_ = make_boxes(std::get<0>(GetParam()), std::get<1>(GetParam()));
  const Bvh bvh_ = build_bvh(boxes_, {.leaf_items = std::get<2>(GetParam()),
                                      .cover_boxes = 16,
                                      .heuristic = std::get<3>(GetParam())});
};

TEST_P(Trees, HoldEveryBoxOnceAndLeadEveryRayToIt) {
  ASSERT_TRUE(is_sound_bvh(bvh_.nodes, boxes_.size()));
  std::vector<uint32_t> all(boxes_.size());
  std::iota(all.begin(), all.end(), 0);
  EXPECT_TRUE(std::ranges::is_permutation(bvh_.order, all));
  EXPECT_LE(bvh_.cover.size(), 16);
  for (const Box& box : boxes_) {
    ASSERT_TRUE(std::ranges::any_of(
        bvh_.cover, [&](const Box& cover) { return intersection(cover, box) == box; }));
  }

  Random random(1);
  for (int number = 0; number < 300; ++number) {
    const Box& target = boxes_[random.below(boxes_.size())];
    const Vec3d beside = {target.lower.x, target.upper.y, target.lower.z};
    const SlabRay ray(aimed_ray(static_cast<Aim>(number % kAimCount),
                                {to_double(target.lower), to_double(target.upper), beside},
                                length(to_double(target.extent())), random));
    const float limit = number % 2 == 0 ? kInfinity : ray.cross(target).near;
    std::vector<int> visits(boxes_.size());
    walk_bvh(bvh_.nodes, ray, limit, [&](uint32_t first, uint32_t count) {
      for (uint32_t place = first; place < first + count; ++place) ++visits[bvh_.order[place]];
      return Walk::kContinue;
    });
    for (size_t i = 0; i < boxes_.size(); ++i) {
      const Interval inside = ray.cross(boxes_[i]);
      ASSERT_LE(visits[i], 1);
      ASSERT_TRUE(visits[i] == 1 || inside.empty() || inside.near > limit) << "ray " << number;
    }
  }
}

INSTANTIATE_TEST_SUITE_P(
    , Trees,
    ::testing::Combine(::testing::Values(Layout::kScattered, Layout::kIdentical, Layout::kFlat,
                                         Layout::kFarAway, Layout::kExponential),
                       ::testing::Values(1, 9, 3000), ::testing::Values(1, kMaxLeafItems),
                       ::testing::Values(Heuristic::kPlain, Heuristic::kUneven)));

TEST(Bvh, ARayVisitsFewLeaves) {
  const Bvh bvh = build_bvh(make_boxes(Layout::kScattered, 3000), {.leaf_items = 1});
  Random random(1);
  int visits = 0;
  for (int number = 0; number < 100; ++number) {
    walk_bvh(bvh.nodes, SlabRay(ray_through({}, random_direction(random))), kInfinity,
             [&](uint32_t, uint32_t) { return ++visits, Walk::kContinue; });
  }
  EXPECT_THAT(visits, ::testing::AllOf(::testing::Gt(50), ::testing::Lt(500)));
}

TEST(Bvh, TheUnevenHeuristicDoesNoHarmAmongBoxesThatOverlap) {
  Random random(1);
  std::vector<Box> boxes;
  for (int i = 0; i < 10'000; ++i) {
    const Vec3f corner = {random.uniform(0, 1), random.uniform(0, 1), random.uniform(0, 1)};
    boxes.push_back({corner, corner + abs(to_float(random_direction(random))) * 0.3f});
  }
  const auto nodes_opened = [&](Heuristic heuristic) {
    const Bvh bvh = build_bvh(boxes, {.leaf_items = 1, .heuristic = heuristic});
    int opened = 0;
    for (const Box& start : std::span(boxes).first(100)) {
      const SlabRay ray(Ray{start.center(), {1, 1, 1}});
      std::vector<uint32_t> nodes = {0};
      for (size_t next = 0; next < nodes.size(); ++next, ++opened) {
        const CrossedChildren crossed = cross_children(bvh.nodes[nodes[next]], ray, 0.1f);
        for (const int lane : Bits(crossed.mask())) {
          if (!crossed.link(lane).is_leaf()) nodes.push_back(crossed.link(lane).index());
        }
      }
    }
    return opened;
  };
  EXPECT_LT(nodes_opened(Heuristic::kUneven), nodes_opened(Heuristic::kPlain) * 5 / 4);
}

TEST(Bvh, TheCoverOfAFloorAndAWallLeavesOutTheAirBetween) {
  const std::vector<Box> boxes = {padded({{0, 0, 0}, {1, 0, 1}}), padded({{0, 0, 0}, {0, 1, 1}})};
  EXPECT_THAT(build_bvh(boxes, {.cover_boxes = 16}).cover,
              ::testing::UnorderedElementsAreArray(boxes));
}

TEST(Bvh, OneThatLoopsOrLeadsOutsideIsNotSound) {
  const Bvh bvh = build_bvh(make_boxes(Layout::kScattered, 3000), {});
  EXPECT_FALSE(is_sound_bvh(bvh.nodes, 2999));
  EXPECT_FALSE(is_sound_bvh(std::span(bvh.nodes).first(bvh.nodes.size() - 1), 3000));
  std::vector<BvhNode> looped = bvh.nodes;
  looped[0].first_node = 0;
  EXPECT_FALSE(is_sound_bvh(looped, 3000));
}

}  // namespace
}  // namespace ferry::testing
