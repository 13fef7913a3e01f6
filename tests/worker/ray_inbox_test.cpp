#include "worker/ray_inbox.h"

#include <gtest/gtest.h>

namespace ferry {
namespace {

// Of all three sizes, each numbered by its cursor.
Bytes rays(uint32_t first, uint32_t count) {
  Bytes records;
  for (Site number = first; number < first + count; ++number) {
    Hit hit;
    if (number % 3 == 1) hit.site = 0;
    number % 3 == 0 ? TravellingRay::write(records, ShadowRay{}, number)
                    : TravellingRay::write(records, PathRay{}, hit, number);
  }
  return records;
}

Ticket ticket(uint32_t job, uint16_t age) { return {job, age, 0, 0, 0}; }
bool any_job(uint32_t) { return true; }

TEST(RayInbox, GivesBackEveryRayWholeAndOnceUnderItsOwnTicket) {
  RayInbox inbox;
  uint32_t added = 0;
  std::vector<uint16_t> ages;
  for (uint32_t count = 1; count < 700; count += 37) {
    inbox.add(ticket(1, count % 3), rays(added, count));
    ages.resize(added += count, count % 3);
  }
  std::vector<int> times_seen(added);
  for (std::vector<Bundle> turn; !(turn = inbox.take(300, any_job)).empty();) {
    for (const Bundle& bundle : turn) {
      for (ByteReader reader(bundle.rays); !reader.empty();) {
        const Site number = TravellingRay::read(reader).cursor;
        EXPECT_TRUE(bundle.ticket.age == ages.at(number));
        ++times_seen[number];
      }
    }
  }
  EXPECT_EQ(times_seen, std::vector<int>(added, 1));
  EXPECT_EQ(inbox.memory(), 0);
}

TEST(RayInbox, OldWorkGoesFirstButCannotStarveTheYoung) {
  RayInbox inbox;
  inbox.add(ticket(1, 9), rays(0, 1));
  std::vector<uint16_t> ages;
  for (int turn = 0; turn < 8; ++turn) {
    inbox.add(ticket(1, 2), rays(0, 10));
    ages.push_back(uint16_t{inbox.take(1, any_job).at(0).ticket.age});
  }
  EXPECT_EQ(ages[0], 2);
  EXPECT_EQ(std::ranges::count(ages, 9), 1);
}

TEST(RayInbox, ATurnIsOfOneJobThatIsReady) {
  RayInbox inbox;
  for (const uint32_t job : {1, 2, 3}) inbox.add(ticket(job, 0), rays(0, 5));
  const std::vector<Bundle> turn = inbox.take(100, [](uint32_t job) { return job != 1; });
  ASSERT_EQ(turn.size(), 1);
  EXPECT_TRUE(turn[0].ticket == ticket(2, 0));
  EXPECT_TRUE(inbox.take(100, [](uint32_t) { return false; }).empty());
}

TEST(RayInbox, ShedsAllOfTheYoungestAttemptAndNothingElse) {
  RayInbox inbox;
  inbox.add(ticket(1, 5), rays(0, 500));
  inbox.add(ticket(1, 5), PathRange{.paths = 7});
  const size_t memory_of_oldest = inbox.memory();
  inbox.add(ticket(2, 0), rays(0, 500));
  inbox.add(ticket(1, 6), rays(0, 500));
  inbox.add(ticket(1, 6), PathRange{.paths = 100});

  EXPECT_TRUE(inbox.shed_youngest() == ticket(2, 0));
  EXPECT_TRUE(inbox.shed_youngest() == ticket(1, 6));
  EXPECT_EQ(inbox.memory(), memory_of_oldest);
  EXPECT_EQ(inbox.unstarted_paths(), 7);
  inbox.drop_if([](const Ticket&) { return true; });
  EXPECT_EQ(inbox.memory() + inbox.unstarted_paths(), 0);
}

}  // namespace
}  // namespace ferry
