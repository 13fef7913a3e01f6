#include "worker/inbox/ray_inbox.h"

#include <gtest/gtest.h>

namespace ferry {
namespace {

// Of all three sizes, each numbered by its cursor.
Bytes rays(uint32_t first, uint32_t count) {
  Bytes records;
  for (Site number = first; number < first + count; ++number) {
    Hit hit;
    if (number % 3 == 1) hit.kind = Hit::Kind::kPrimitive;
    number % 3 == 0 ? RayRecord::write(records, ShadowRay{}, {number})
                    : RayRecord::write(records, PathRay{}, hit, {number});
  }
  return records;
}

Ticket ticket(uint32_t job, uint16_t age, uint32_t attempt = 0) {
  return {job, age, 0, 0, attempt};
}

Ticket first_ticket(const std::vector<Bundle>& turn) {
  std::vector<Ticket> tickets;
  turn.at(0).for_each_share([&](const Ticket& own, ByteView) { tickets.push_back(own); });
  return tickets.at(0);
}

Site read_cursor(ByteReader& reader) {
  CarriedInstances carried;
  if (ShadowRay shadow; RayRecord::is_shadow(reader))
    return RayRecord::read(reader, shadow, carried).site;
  PathRay path;
  Hit hit;
  return RayRecord::read(reader, path, hit, carried).site;
}

using Jobs = std::vector<uint32_t>;

TEST(RayInbox, GivesBackEveryRayWholeAndOnceUnderItsOwnTicket) {
  RayInbox inbox;
  uint32_t added = 0;
  std::vector<Ticket> tickets;
  for (uint32_t count = 1; count < 700; count += 1 + count / 8) {
    inbox.add(ticket(1, count % 3, count), rays(added, count));
    tickets.resize(added += count, ticket(1, count % 3, count));
  }
  EXPECT_EQ(inbox.ray_count(), added);
  std::vector<int> times_seen(added);
  for (std::vector<Bundle> turn; !(turn = inbox.take(300, Jobs{1})).empty();) {
    for (const Bundle& bundle : turn) {
      bundle.for_each_share([&](const Ticket& own, ByteView records) {
        for (ByteReader reader(records); !reader.empty();) {
          const Site number = read_cursor(reader);
          EXPECT_TRUE(own == tickets.at(number));
          ++times_seen[number];
        }
      });
    }
  }
  EXPECT_EQ(times_seen, std::vector<int>(added, 1));
  EXPECT_EQ(inbox.memory(), 0);
}

TEST(RayInbox, RaysThatFitTakeNoMoreMemoryThanTheirRoom) {
  for (const uint32_t most_in_a_run : {1, 7, 400}) {
    for (size_t limit = 100; limit < 100'000; limit += limit / 8) {
      RayInbox inbox;
      for (uint32_t run = 0;; ++run) {
        const Bytes offered = rays(run, 1 + run * 37 % most_in_a_run);
        const ByteView admitted = RayInbox::fitting(offered, limit - inbox.memory());
        inbox.add(ticket(1, run / 150, run), admitted, limit - inbox.memory());
        ASSERT_LE(inbox.memory(), limit) << "in runs of up to " << most_in_a_run;
        if (admitted.empty()) break;
      }
      EXPECT_GT(inbox.memory() + 400, limit);
    }
  }
}

TEST(RayInbox, TakesNoMoreMemoryOnceSomeRaysAreDropped) {
  for (uint32_t runs = 2; runs < 150; ++runs) {
    RayInbox inbox;
    for (uint32_t run = 0; run < runs; ++run) inbox.add(ticket(1, 0, run), rays(run, 1));
    const size_t before = inbox.memory();
    inbox.drop_if([](const Ticket& own) { return own.attempt == 0; });
    EXPECT_EQ(inbox.ray_count(), runs - 1);
    ASSERT_LE(inbox.memory(), before) << runs << " runs";
  }
}

TEST(RayInbox, OldWorkGoesFirstButCannotStarveTheYoung) {
  RayInbox inbox;
  inbox.add(ticket(1, 9), rays(0, 1));
  std::vector<uint16_t> ages;
  for (int turn = 0; turn < 8; ++turn) {
    inbox.add(ticket(1, 2), rays(0, 10));
    ages.push_back(uint16_t{first_ticket(inbox.take(1, Jobs{1})).age});
  }
  EXPECT_EQ(ages[0], 2);
  EXPECT_EQ(std::ranges::count(ages, 9), 1);
}

TEST(RayInbox, ATurnIsOfOneJobThatIsReady) {
  RayInbox inbox;
  for (const uint32_t job : {1, 2, 3}) inbox.add(ticket(job, 0), rays(0, 5));
  const std::vector<Bundle> turn = inbox.take(100, Jobs{2, 3});
  ASSERT_EQ(turn.size(), 1);
  EXPECT_TRUE(first_ticket(turn) == ticket(2, 0));
  EXPECT_TRUE(inbox.take(100, Jobs{4}).empty());
}

TEST(RayInbox, ThePreferredJobGoesFirstButCannotStarveAnother) {
  RayInbox inbox;
  inbox.add(ticket(1, 0), rays(0, 1));
  Jobs served;
  for (int turn = 0; turn < 8; ++turn) {
    inbox.add(ticket(2, 9), rays(0, 10));
    served.push_back(inbox.take(1, Jobs{2, 1}).at(0).job());
  }
  EXPECT_EQ(served, (Jobs{2, 2, 2, 1, 2, 2, 2, 2}));
}

TEST(RayInbox, CountsTheRaysOfJobsInTheirOrder) {
  RayInbox inbox;
  inbox.add(ticket(1, 0), rays(0, 90));
  inbox.add(ticket(3, 0), rays(0, 20));
  EXPECT_EQ(inbox.jobs_with_fewer(100, Jobs{3, 2, 1}), 2);
  EXPECT_EQ(inbox.jobs_with_fewer(20, Jobs{3, 2, 1}), 0);
  EXPECT_FALSE(inbox.has_rays(100, Jobs{1, 2}));
}

TEST(RayInbox, AJobsQueueIsItsOwnRaysAndThoseOfTheJobsBeforeIt) {
  RayInbox inbox;
  inbox.add(ticket(1, 0), rays(0, 100));
  inbox.add(ticket(2, 0), rays(0, 900));
  inbox.add(ticket(3, 9), rays(0, 10));
  EXPECT_EQ(inbox.rays_before(ticket(3, 0), Jobs{3, 2, 1}), 10);
  EXPECT_EQ(inbox.rays_before(ticket(2, 0), Jobs{3, 2, 1}), 910);
  EXPECT_EQ(inbox.rays_before(ticket(1, 0), Jobs{3}), 110);
  inbox.add(ticket(3, kAgesInAPass), rays(0, 5));
  EXPECT_EQ(inbox.rays_before(ticket(3, 0), Jobs{3}), 10);
  EXPECT_EQ(inbox.rays_before(ticket(3, kAgesInAPass), Jobs{3}), 15);
}

TEST(RayInbox, AccountsForWhatItDropsFromBundlesThatAttemptsShare) {
  RayInbox inbox;
  for (uint32_t round = 0; round < 30; ++round) {
    for (uint32_t attempt = 0; attempt < 10; ++attempt)
      inbox.add(ticket(1, 5, attempt), rays(0, 3));
  }
  inbox.add(ticket(1, 5, 9), PathRange{.paths = 7});
  inbox.drop_if([](const Ticket& own) { return own.attempt >= 7; });
  EXPECT_EQ(inbox.ray_count(), 30 * 7 * 3);
  inbox.drop_if([](const Ticket&) { return true; });
  EXPECT_EQ(inbox.memory() + inbox.unstarted_paths(), 0);
}

}  // namespace
}  // namespace ferry
