#include "geometry/ray_fit.h"

#include <gtest/gtest.h>

#include "geometry/collapse.h"
#include "support/hostile_scene.h"

namespace ferry::testing {
namespace {

// A town of boxes, and short rays about one place in it.
class RayFit : public ::testing::Test {
 protected:
  RayFit() {
    for (int i = 0; i < 20'000; ++i) {
      const Vec3f corner = {random_.uniform(0, 100), random_.uniform(0, 2),
                            random_.uniform(0, 100)};
      boxes_.push_back({corner, corner + abs(to_float(random_direction(random_)))});
    }
    tree_ = BinaryTree::build(boxes_, 1, Heuristic::kUneven);
  }

  std::vector<RaySegment> rays_about(Vec3f place) {
    std::vector<RaySegment> rays(1000);
    for (RaySegment& ray : rays)
      ray = {place + to_float(random_direction(random_)), to_float(random_direction(random_)), 1};
    return rays;
  }
  int nodes_opened(const Collapse& collapse, std::span<const RaySegment> rays) const {
    int opened = 0;
    for (const auto& [origin, direction, length] : rays) {
      std::vector<uint32_t> nodes = {0};
      for (size_t next = 0; next < nodes.size(); ++next, ++opened) {
        for (const uint32_t child : collapse.children_of(nodes[next])) {
          const Interval inside = SlabRay({origin, direction}).cross(tree_.nodes[child].box);
          if (!tree_.nodes[child].is_leaf() && inside.near <= min(inside.far, length))
            nodes.push_back(child);
        }
      }
    }
    return opened;
  }
  void expect_each_box_once() const {
    std::vector<int> times(boxes_.size());
    std::vector<uint32_t> nodes = {0};
    for (size_t next = 0; next < nodes.size(); ++next) {
      const BinaryTree::Node& node = tree_.nodes[nodes[next]];
      Box box;
      if (node.is_leaf()) {
        ++times[tree_.order[node.first_item]];
        box = boxes_[tree_.order[node.first_item]];
      } else {
        nodes.insert(nodes.end(), {node.left, node.left + 1});
        box = tree_.nodes[node.left].box;
        box.add(tree_.nodes[node.left + 1].box);
      }
      ASSERT_EQ(node.box, box);
    }
    EXPECT_EQ(times, std::vector(boxes_.size(), 1));
  }

  Random random_{1};
  std::vector<Box> boxes_;
  BinaryTree tree_;
};

TEST_F(RayFit, SparesOtherRaysOfTheViewAndCostsAnotherViewLittle) {
  const auto near = rays_about({30, 1, 60});
  const auto far = rays_about({80, 1, 20});
  const int near_before = nodes_opened(Collapse(tree_), near);
  const int far_before = nodes_opened(Collapse(tree_), far);
  const Collapse fitted(tree_, fit_to_rays(tree_, rays_about({30, 1, 60})));
  expect_each_box_once();
  EXPECT_LT(nodes_opened(fitted, near), near_before * 2 / 3);
  EXPECT_LT(nodes_opened(fitted, far), far_before * 3 / 2);
}

TEST_F(RayFit, KeepsEachBoxWhateverTheRaysAre) {
  fit_to_rays(tree_, {});
  expect_each_box_once();
  std::vector<RaySegment> rays = rays_about({30, 1, 60});
  for (size_t i = 0; i < rays.size(); i += 4) {
    rays[i].origin.x = NAN;
    rays[i + 1].direction = {};
    rays[i + 2].length = kInfinity;
  }
  fit_to_rays(tree_, rays);
  expect_each_box_once();
}

TEST_F(RayFit, KeepsBoxesThatAreAllOnePoint) {
  for (const size_t count : {1, 2, 3000}) {
    boxes_.assign(count, {{1, 2, 3}, {1, 2, 3}});
    tree_ = BinaryTree::build(boxes_, 1);
    fit_to_rays(tree_, std::vector<RaySegment>(100, {{1, 2, 3}, {1, 1, 1}, 1}));
    expect_each_box_once();
  }
}

}  // namespace
}  // namespace ferry::testing
