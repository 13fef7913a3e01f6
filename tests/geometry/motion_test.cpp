#include <gtest/gtest.h>

#include <functional>
#include <set>

#include "base/sampling/random.h"
#include "geometry/bvh_builder.h"
#include "geometry/moving_bvh.h"
#include "geometry/moving_instance.h"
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

// The spans of some triangles, and their tree.
struct Flock {
  struct Member {
    TimeSpan span;
    std::array<Corners, 2> keys;
  };

  Box own_box_at(uint32_t item, float time) const {
    const Member& member = members[item];
    const auto corner = [&](int which) {
      return blend(member.keys[0][which], member.keys[1][which], member.span.weight(time));
    };
    return member.span.holds(time) ? own_box({corner(0), corner(1), corner(2)}) : Box{};
  }
  void build() {
    std::vector<Box> swept;
    std::vector<MovingItem> items;
    for (const Member& member : members) {
      items.push_back({member.span, {own_box(member.keys[0]), own_box(member.keys[1])}});
      swept.push_back(padded(items.back().box.swept()));
    }
    tree = build_moving_bvh(swept, items, {});
  }
  // Adds the items of the leaves that the ray comes to.
  void walk(const SlabRay& ray, float time, std::set<uint32_t>& met, uint32_t node = 0) const {
    const CrossedChildren crossed =
        cross_children(tree.swept.nodes[node], tree.motions[node], ray, time, kInfinity);
    for (const int lane : Bits(crossed.mask())) {
      const BvhLink link = crossed.link(lane);
      if (!link.is_leaf()) walk(ray, time, met, link.index());
      for (uint32_t i = 0; i < link.count(); ++i) met.insert(tree.swept.order[link.index() + i]);
    }
  }

  std::vector<Member> members;
  MovingBvh tree;
};

class MovingTree : public Motion {
 protected:
  // A cloud 1 wide that goes nine times as far. Its triangles have from one to `most_spans` spans.
  Flock flock(float offset, uint16_t most_spans) {
    Flock flock;
    for (int triangle = 0; triangle < 2000; ++triangle) {
      const Vec3f place = within(1) + Vec3f{offset, 0, offset};
      const Corners corners = {place + within(0.02f), place + within(0.02f), place + within(0.02f)};
      const auto count = static_cast<uint16_t>(1 + triangle % most_spans);
      const auto at = [&](int key) {
        const float t = to_float(time_of_key(key, count + 1));
        const Vec3f shift{9 * t, 9 * t * t, 0};
        return Corners{corners[0] + shift, corners[1] + shift, corners[2] + shift};
      };
      for (uint16_t span = 0; span < count; ++span)
        flock.members.push_back({{count, span}, {at(span), at(span + 1)}});
    }
    flock.build();
    return flock;
  }
};

TEST_F(MovingTree, LeadsARayToEveryOwnBoxThatItGrazes) {
  for (const float offset : {0.0f, 3e3f, 1e5f}) {
    const Flock made = flock(offset, 7);
    for (uint32_t item = 0; item < made.members.size(); ++item) {
      const TimeSpan span = made.members[item].span;
      const float edge =
          static_cast<float>(span.number + item % 2) / static_cast<float>(span.count);
      for (const float near : {unit(), edge, std::nextafter(edge, 0.0f)}) {
        const float time = min(near, kOneMinusEpsilon);
        const Box box = made.own_box_at(item, time);
        if (box.empty()) continue;
        std::set<uint32_t> met;
        made.walk(SlabRay({item % 3 == 0 ? box.lower : box.upper, within(2)}), time, met);
        ASSERT_TRUE(met.contains(item)) << offset << " at " << time;
      }
    }
  }
}

TEST_F(MovingTree, LeadsARayToFewOfThoseThatEverPassThroughIt) {
  const Flock made = flock(0, 1);
  std::set<uint32_t> met;
  made.walk(SlabRay({{2.7f, 2.7f, 5}, {0, 0, -1}}), 0.3f, met);
  EXPECT_GT(met.size(), 0);
  EXPECT_LT(met.size(), made.members.size() / 20);
}

std::vector<Transform> keys_of(size_t count, const std::function<Transform(double)>& at) {
  std::vector<Transform> keys(count);
  for (size_t key = 0; key < count; ++key) keys[key] = at(time_of_key(key, count));
  return keys;
}

void expect_follows(const Course& course, const std::function<Transform(double)>& at,
                    double error) {
  for (int step = 0; step <= 100; ++step) {
    const Vec3d point{0.3, -0.7, 0.5};
    ASSERT_LT(length(course.at(step / 100.0).point(point) - at(step / 100.0).point(point)), error)
        << step;
  }
}

// It is stretched and mirrored, and stands out from a hub that travels.
Transform blade(double time) {
  return Transform::translate({3 * time, 1, -time}) *
         Transform::rotate(20 + 600 * time, {1, 2, 3}) * Transform::translate({2, 0, 1}) *
         Transform::scale({-1, 2, 0.5});
}

TEST(Course, FollowsABladeThroughMoreThanATurnInAFewLegs) {
  const Course course(keys_of(65, blade));
  EXPECT_EQ(course.legs().size(), 8);
  expect_follows(course, blade, 1e-5);
}

TEST(Course, TurnsTheShorterWayBetweenTwoKeys) {
  for (const double degrees : {1e-4, 30.0, 119.0, 121.0, -150.0, 179.9}) {
    for (const Vec3d axis : {Vec3d{1, 0, 0}, Vec3d{-1, 3, 2}, Vec3d{0.1, 0, -1}}) {
      const auto at = [&](double time) {
        return Transform::rotate(degrees * time, axis) * Transform::scale({1 + time, 1, 2 - time});
      };
      expect_follows(Course(keys_of(2, at)), at, 1e-5);
    }
  }
}

TEST(Course, KeepsOnlyTheKeysThatItNeeds) {
  const auto bounce = [](double time) { return Transform::translate({time, abs(time - 0.25), 0}); };
  EXPECT_EQ(Course(keys_of(33, bounce)).legs().size(), 4);
  EXPECT_FALSE(Course(keys_of(5, [](double) { return blade(0); })).moves());
}

TEST_F(Motion, AnInstanceKeepsToItsCourseAndItsBounds) {
  const auto swelling = [](double time) {
    return blade(time / 3) * Transform::scale({1 + time, 1, 1});
  };
  const Course course(keys_of(9, swelling));
  const Box box{{-1, 2, 0}, {1, 3, 0.1f}};
  for (int i = 0; i < 2000; ++i) {
    const float time = unit();
    const Vec3d corner{i & 1 ? 1.0 : -1.0, i & 2 ? 3.0 : 2.0, i & 4 ? 0.1 : 0.0};
    int present = 0;
    for (const Course::Leg& leg : course.legs()) {
      const MovingInstance stored =
          MovingInstance::of(Instance::place(1, 1, box, leg.from).value(), leg.change, box).value();
      Instance now = static_cast<const Instance&>(stored);
      stored.motion.move(now, time);
      if (now.bounds.empty()) continue;
      ++present;
      const Vec3d point = now.pose.to_world(now.excess).point(corner);
      ASSERT_LT(length(point - course.at(time).point(corner)), 1e-5);
      ASSERT_FALSE(intersection(now.bounds, {to_float(point), to_float(point)}).empty());
      ASSERT_EQ(intersection(now.bounds, stored.bounds), now.bounds);

      const auto after = [&](double step) {
        return leg.change.applied_to(leg.from, leg.change.span.weight(time) + step).point(corner);
      };
      const Vec3f velocity =
          stored.motion.flow(now.pose, time).at(to_float(point) - now.pose.position);
      ASSERT_LT(
          length(to_double(velocity) - (after(1e-6) - after(0)) * (1e6 * leg.change.span.count)),
          1e-3);
    }
    ASSERT_EQ(present, 1);
  }
}

}  // namespace
}  // namespace ferry
