#include <gtest/gtest.h>

#include "base/sampling/random.h"
#include "geometry/bvh_builder.h"
#include "geometry/moving_bvh.h"
#include "geometry/triangle.h"

namespace ferry {
namespace {

class Motion : public testing::Test {
 protected:
  float unit() { return random_.uniform(); }
  Vec3f within(float size) { return Vec3f{unit() - 0.5f, unit() - 0.5f, unit() - 0.5f} * size; }

 private:
  Random random_{1};
};

TEST_F(Motion, ABlendLiesBetweenItsKeys) {
  for (int i = 0; i < 200000; ++i) {
    const float from = std::ldexp(unit() - 0.5f, i % 41 - 20);
    const float to = i % 7 == 0 ? from : std::ldexp(unit() - 0.5f, i % 37 - 18);
    for (const float weight : {0.0f, unit(), kOneMinusEpsilon}) {
      ASSERT_GE(blend(from, to, weight), min(from, to));
      ASSERT_LE(blend(from, to, weight), max(from, to));
    }
  }
}

TEST_F(Motion, AnyTimeFallsBetweenTwoKeys) {
  for (uint32_t count = 1; count <= kMaxMotionKeys; ++count) {
    for (const float time : {-1.0f, 0.0f, 0.5f, kOneMinusEpsilon, 1.0f, kInfinity, std::nanf("")}) {
      const KeyPair pair = KeyPair::at(time, count);
      EXPECT_LT(pair.to, count);
      EXPECT_TRUE(pair.weight >= 0 && pair.weight < 1);
    }
  }
}

// Triangles, each with its own number of keys, and their tree.
struct Flock {
  Box own_box_at(uint32_t item, float time) const {
    const auto corner = [&](int which) { return at_time<Vec3f>(keys[item][which], time); };
    return own_box({corner(0), corner(1), corner(2)});
  }
  void boxes_of(uint32_t item, std::vector<Box>& boxes) const {
    const auto& [a, b, c] = keys[item];
    for (size_t key = 0; key < a.size(); ++key) boxes.push_back(own_box({a[key], b[key], c[key]}));
  }
  void build() {
    std::vector<Box> swept(keys.size());
    std::vector<Box> halfway;
    for (uint32_t item = 0; item < keys.size(); ++item) {
      for (const auto& corner : keys[item]) {
        for (const Vec3f point : corner) swept[item].add(point);
      }
      swept[item] = padded(swept[item]);
      halfway.push_back(own_box_at(item, 0.5f));
    }
    bvh = build_bvh(swept, halfway, {});
    node_keys = follow_items(bvh.nodes, [&](uint32_t item, std::vector<Box>& boxes) {
      boxes_of(bvh.order[item], boxes);
    });
  }
  size_t key_count() const { return node_keys.size() / bvh.nodes.size(); }

  // Checks that the boxes below the node hold their items, and returns the items' bounds.
  Box check(uint32_t index, float time) const {
    const BvhNode& node = bvh.nodes[index];
    const KeyPair pair = KeyPair::at(time, static_cast<uint32_t>(key_count()));
    const NodeKey* own = &node_keys[index * key_count()];
    Box all;
    for (const int lane : node.lanes()) {
      Box held = node.count[lane] == 0 ? check(node.first_node + node.offset[lane], time) : Box{};
      for (uint32_t i = 0; i < node.count[lane]; ++i)
        held.add(own_box_at(bvh.order[node.first_item + node.offset[lane] + i], time));
      Box moving;
      for (int axis = 0; axis < 3; ++axis) {
        const auto plane = [&](size_t side) {
          return blend(own[pair.from].planes_of(axis, side)[lane],
                       own[pair.to].planes_of(axis, side)[lane], pair.weight);
        };
        moving.lower[axis] = plane(0);
        moving.upper[axis] = plane(1);
      }
      EXPECT_EQ(intersection(moving, held), held);
      EXPECT_EQ(intersection(node.box(lane), held), held);
      all.add(held);
    }
    return all;
  }

  std::vector<std::array<std::vector<Vec3f>, 3>> keys;
  Bvh bvh;
  std::vector<NodeKey> node_keys;
};

class MovingTree : public Motion {
 protected:
  Flock flock(const std::function<Vec3f(float)>& course) {
    Flock flock;
    flock.keys.resize(600);
    for (size_t item = 0; item < flock.keys.size(); ++item) {
      const size_t count = 20 + item % 46;
      const Vec3f place = within(1);
      for (auto& corner : flock.keys[item]) {
        const Vec3f point = place + within(0.05f);
        for (size_t key = 0; key < count; ++key)
          corner.push_back(point + course(to_float(time_of_key(key, count))));
      }
    }
    flock.build();
    return flock;
  }
};

TEST_F(MovingTree, HasAsFewKeysAsFollowItsItems) {
  EXPECT_EQ(flock([](float t) { return Vec3f{t * 0.001f, 0, 0}; }).key_count(), 0);
  EXPECT_EQ(flock([](float t) { return Vec3f{t * 9, t * 5, 0}; }).key_count(), 2);
  EXPECT_GE(flock([](float t) { return Vec3f{t * 9, t * t * 9, 0}; }).key_count(), 5);
}

TEST_F(MovingTree, HoldsEveryOwnBoxAtEveryTime) {
  for (const float offset : {0.0f, 3e3f, 1e5f}) {
    const Flock made = flock([&](float t) { return Vec3f{offset + t * 9, t * t * 9, offset}; });
    ASSERT_GT(made.key_count(), 0);
    for (int i = 0; i <= 256; ++i) made.check(0, i % 2 == 0 ? static_cast<float>(i) / 256 : unit());
  }
}

}  // namespace
}  // namespace ferry
