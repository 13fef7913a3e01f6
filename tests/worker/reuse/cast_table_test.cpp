#include "worker/reuse/cast_table.h"

#include <gtest/gtest.h>

#include <thread>

#include "base/units.h"
#include "worker/reuse/kept_views.h"

namespace ferry {
namespace {

constexpr uint32_t kRays = 40'000;

PathRay ray_of(uint32_t number, float edit = 0) {
  return {.ray = {{static_cast<float>(number), 0, 0}, {edit, 1, 0}},
          .key = {{static_cast<uint16_t>(number % 256), static_cast<uint16_t>(number / 256 % 64)},
                  static_cast<uint16_t>(number / 256 / 64)},
          .bounce = 1};
}

// Some have a word more than others.
Hit hit_of(uint32_t number, uint32_t edit = 0) {
  return {.id = scramble(number + 1),
          .distance = 1 + static_cast<float>(edit),
          .site = (number + edit) % 2,
          .primitive = number,
          .kind = Hit::Kind::kPrimitive};
}

// Asks for each ray as a job would, and keeps those that are missing. Returns how many were known.
uint32_t trace(CastTable& table, uint32_t job, uint32_t edit = 0, uint32_t rays = kRays,
               uint32_t first = 0) {
  CarriedInstances carried;
  uint32_t known = 0;
  CastTable::Access access(table, job);
  for (uint32_t i = first; i < first + rays; ++i) {
    const CastName name = CastName::of(ray_of(i, static_cast<float>(edit)));
    const Hit truth = hit_of(i, edit);
    Hit hit;
    if (!table.covers(name.sample)) continue;
    if (access.recall(name, hit, carried)) {
      using Bits = std::array<uint8_t, sizeof(Hit)>;
      EXPECT_EQ(std::bit_cast<Bits>(hit), std::bit_cast<Bits>(truth));
      ++known;
    } else {
      access.keep(name, truth, nullptr);
    }
  }
  return known;
}

class CastTableTest : public ::testing::Test {
 protected:
  CastTableTest() { table_.set_limit(kGigabyte); }

  CastTable table_;
  CarriedInstances carried_;
};

TEST_F(CastTableTest, AnswersTheSameRaysAndNoOthersInWhicheverOrderJobsRun) {
  EXPECT_EQ(trace(table_, 5), 0);
  EXPECT_EQ(trace(table_, 4), kRays);
  EXPECT_EQ(trace(table_, 6, 1), 0);
  EXPECT_EQ(trace(table_, 7, 1), kRays);
}

TEST_F(CastTableTest, DoesNotGrowWithTheNumberOfEdits) {
  trace(table_, 1);
  const uint64_t at_first = table_.bytes();
  EXPECT_LT(at_first, 48 * kRays);
  for (uint32_t edit = 1; edit < 12; ++edit) trace(table_, 1 + edit, edit);
  EXPECT_LT(table_.bytes(), 5 * at_first / 2);
}

TEST_F(CastTableTest, ShadowRaysThatKeepStartingElsewhereDoNotPileUp) {
  for (uint32_t i = 0; i < kRays; ++i) {
    const ShadowRay shadow{.ray = ray_of(i).ray, .distance = 1};
    CastTable::Access access(table_, i);
    Hit hit;
    if (!access.recall(CastName::of(shadow), hit, carried_))
      access.keep(CastName::of(shadow), hit, nullptr);
  }
  EXPECT_LT(table_.bytes(), 4 * kKilobyte);
}

TEST_F(CastTableTest, AShadowRayKeepsItsAnswerInAnotherColourButNotAtAnotherLength) {
  ShadowRay shadow{.ray = ray_of(1).ray, .distance = 2, .light = Rgb::gray(1)};
  CastTable::Access(table_, 1).keep(CastName::of(shadow), {.kind = Hit::Kind::kBlocked}, nullptr);
  CastTable::Access access(table_, 2);
  Hit hit;
  shadow.light = {3, 2, 1};
  EXPECT_TRUE(access.recall(CastName::of(shadow), hit, carried_));
  EXPECT_EQ(hit.kind, Hit::Kind::kBlocked);
  shadow.distance = 1;
  EXPECT_FALSE(access.recall(CastName::of(shadow), hit, carried_));
}

TEST_F(CastTableTest, AHitInAPartComesBackWithItsInstance) {
  const CarriedInstance instance{.id = 77};
  Hit hit{.instance = 9, .kind = Hit::Kind::kPrimitive, .placement = Hit::Placement::kCarried};
  CastTable::Access(table_, 1).keep(CastName::of(ray_of(0)), hit, &instance);
  carried_.add(CarriedInstance{});
  ASSERT_TRUE(CastTable::Access(table_, 2).recall(CastName::of(ray_of(0)), hit, carried_));
  EXPECT_EQ(hit.instance, 1);
  EXPECT_EQ(carried_.add(CarriedInstance{}), 2);
}

TEST_F(CastTableTest, WhenFullItGoesOnAnsweringAsManyAsFit) {
  table_.set_limit(kMegabyte);
  trace(table_, 1);
  for (uint32_t job = 2; job < 6; ++job) {
    EXPECT_GT(trace(table_, job), kMegabyte / 64);
    EXPECT_LE(table_.bytes(), kMegabyte);
  }
  table_.set_limit(kMegabyte / 2);
  EXPECT_LE(table_.bytes(), kMegabyte / 2);
  EXPECT_GT(trace(table_, 6), kMegabyte / 128);
}

TEST_F(CastTableTest, JobsOnManyThreadsGetOnlyTheirOwnAnswersWhileItShrinksAndGrows) {
  {
    std::vector<std::jthread> threads;
    threads.reserve(4);
    for (uint32_t thread = 0; thread < 4; ++thread) {
      threads.emplace_back([this, thread] {
        for (uint32_t round = 0; round < 6; ++round) {
          trace(table_, 4 * round + thread, thread % 2);
          if (thread == 0) table_.set_limit(round % 2 == 0 ? kMegabyte : kGigabyte);
        }
      });
    }
  }
  table_.clear();
  EXPECT_EQ(table_.bytes(), 0);
}

class KeptViewsTest : public ::testing::Test {
 protected:
  static constexpr uint64_t kRoom = 2 * kMegabyte;

  // Returns the share of the frame's rays that were known.
  double render(const std::string& artist, uint64_t view, uint32_t rays = 2 * kRays) {
    const std::shared_ptr<CastTable> table = views_.open(artist, {hash_text(artist), view}, {});
    double known = 0;
    ++jobs_;
    for (uint32_t first = 0; first < rays; first += 1000) {
      EXPECT_LE(views_.divide(kRoom), kRoom);
      known += trace(*table, jobs_, 0, 1000, first);
    }
    return known / rays;
  }

  KeptViews views_;
  uint32_t jobs_ = 0;
};

TEST_F(KeptViewsTest, AnArtistWithManyViewsTakesOnlyHalfFromOneWithOne) {
  render("ann", 0);
  const double alone = render("ann", 0);
  for (uint64_t view = 0; view < 12; ++view) render("bob", view);
  EXPECT_GT(alone, 0.4);
  EXPECT_GT(render("ann", 0), 0.4 * alone);
  EXPECT_GT(render("bob", 11), 0.35 * alone);
}

TEST_F(KeptViewsTest, AFineFrameThatDoesNotFitLeavesTheCoarseOneBeforeIt) {
  render("ann", 0, 2000);
  render("ann", 1);
  EXPECT_EQ(render("ann", 0, 2000), 1);
  EXPECT_GT(render("ann", 1), 0.3);
}

TEST_F(KeptViewsTest, ALittleFreedMemoryIsNotWorthGivingBack) {
  render("ann", 0);
  const uint64_t used = views_.divide(kRoom);
  views_.divide(used - used / 64);
  EXPECT_FALSE(views_.expire({}));
  views_.divide(used / 2);
  EXPECT_TRUE(views_.expire({}));
}

TEST_F(KeptViewsTest, AViewThatNobodyRendersGivesItsRoomBack) {
  render("ann", 0);
  const Instant start{};
  EXPECT_FALSE(views_.expire(start));
  EXPECT_GT(views_.divide(kRoom), kRoom / 2);
  EXPECT_TRUE(views_.expire(start + KeptViews::kLifetime));
  EXPECT_EQ(views_.divide(kRoom), 0);
}

}  // namespace
}  // namespace ferry
