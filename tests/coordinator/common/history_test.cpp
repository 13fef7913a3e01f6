#include "coordinator/common/history.h"

#include <gtest/gtest.h>

#include "coordinator/candidate.h"
#include "coordinator/recall/stamps.h"
#include "coordinator/recall/take_back.h"
#include "support/known_bug.h"

namespace ferry::testing {
namespace {

constexpr double kHour = 3600;

class HistoryTest : public ::testing::Test {
 protected:
  HistoryTest() { world_.run_for(1s); }

  // A leader's, which starts from these records.
  History term(const Election::Entries& etcd = {}) {
    return {leader_.process, leader_.election, etcd};
  }

  // The copy of a change that is made a minute later, while the clocks are thought to be so far
  // ahead.
  pb::RecordCopy change(History& history, double error) {
    world_.run_for(60s);
    history.clock_correction = [error] { return error; };
    history.write({{"names/city", "a scene"}});
    world_.run_for(1s);
    return history.dated_copies().at(0);
  }

  // The records of an etcd that has had these changes, each in a run of its own.
  static Election::Entries etcd_after(const std::vector<pb::RecordCopy>& copies) {
    pb::HistoryRecord record;
    for (const pb::RecordCopy& copy : copies) {
      pb::HistoryRecord::Span& span = *record.add_spans();
      span.set_first(copy.serial());
      span.set_last(copy.serial());
    }
    return {{History::kKey, record.SerializeAsString()}};
  }

  static CopyOrder order_of(const std::vector<pb::RecordCopy>& copies) {
    CopyOrder order;
    for (const pb::RecordCopy& copy : copies) order.add(copy);
    return order;
  }

  // The order must hold when all the copies are known, and when any two are known alone.
  static void expect_in_order(const std::vector<pb::RecordCopy>& copies) {
    for (size_t one = 0; one < copies.size(); ++one) {
      for (size_t other = 0; other < copies.size(); ++other) {
        for (const CopyOrder& order : {order_of(copies), order_of({copies[one], copies[other]})}) {
          EXPECT_EQ(order.is_later(copies[one], copies[other]), one > other)
              << one << " and " << other;
          if (one > other) {
            EXPECT_NE(order.newest().serial(), copies[other].serial());
          }
        }
      }
    }
  }

  static uint64_t gathered(const std::vector<pb::RecordCopy>& copies) {
    Gathering gathering;
    for (const pb::RecordCopy& copy : copies) gathering.add(copy);
    Election::Entries etcd;
    take_back(gathering, etcd);
    return Stamps::serial_of("names/city", etcd);
  }

  // The changes of a few terms, each of which starts from the records of some earlier term, and has
  // a clock that may be wrong. Some changes are sent twice, and so have two dates.
  std::vector<pb::RecordCopy> random_copies(Random& random) {
    std::vector<std::vector<pb::RecordCopy>> backups = {{}};
    std::vector<pb::RecordCopy> copies;
    for (int terms = 0; terms < 5; ++terms) {
      std::vector<pb::RecordCopy> had = backups[random.below(backups.size())];
      History history = term(etcd_after(had));
      const auto error = [&] { return (random.below(4) - 1.0) * kHour; };
      had.push_back(copies.emplace_back(change(history, error())));
      backups.push_back(had);
      if (random.chance(0.5f)) copies.push_back(change(history, error()));
      history.clock_correction = [later = error()] { return later; };
      if (random.chance(0.3f)) copies.push_back(history.dated_copies().at(0));
    }
    return copies;
  }

  World world_;
  Candidate leader_{world_, "leader"};
};

TEST_F(HistoryTest, TheKindsOfItsRecordsDecideWhetherAWriteIsCopied) {
  History history = term();
  history.write({{"clock", "noon"}, {"filters/city", "a filter"}});
  history.write_uncopied({{"jobs/1", "a running job"}});
  world_.run_for(1s);
  EXPECT_TRUE(history.uncopied().empty());
  EXPECT_EQ(history.last_serial(), 0);

  history.write({{"scenes/city", std::nullopt}, {"filters/city", std::nullopt}});
  history.write({{"of-a-new-kind", "anything"}});
  world_.run_for(1s);
  for (const char* key : {"scenes/city", "filters/city", "of-a-new-kind"})
    EXPECT_TRUE(history.uncopied().contains(key)) << key;
}

TEST_F(HistoryTest, ACopyHasNoDateIfTheClocksAreRight) {
  History history = term();
  const pb::RecordCopy copy = change(history, 0);
  EXPECT_FALSE(copy.has_unix_nanoseconds());
  EXPECT_TRUE(copy.earlier().empty());
}

TEST_F(HistoryTest, AWrongClockAtTheFirstChangeDoesNotMisplaceTheNext) {
  for (const double error : {kHour, -kHour}) {
    History before = term(), wrong = term(), after = term();
    const pb::RecordCopy earlier = change(before, 0);
    change(wrong, error);
    const pb::RecordCopy outvoted = change(wrong, 0);
    expect_in_order({earlier, outvoted, change(after, 0)});
  }
}

TEST_F(HistoryTest, SerialsFollowAClockThatIsSetForwardOnlyIfOthersBearItOut) {
  History history = term();
  const uint64_t first = change(history, 0).serial();
  world_.hardware.wall_clock_error = 1h;
  history.clock_correction = [] { return std::nullopt; };
  history.write({{"names/city", "a scene"}});
  EXPECT_EQ(history.last_serial(), first + 1);
  const uint64_t leapt = change(history, 0).serial();
  EXPECT_GT(leapt, first + static_cast<uint64_t>(kHour * 1e9));
  EXPECT_EQ(change(history, 0).serial(), leapt + 1);
}

TEST_F(HistoryTest, AChangeFollowsThoseThatLedUpToItWhateverTheClocks) {
  std::vector<pb::RecordCopy> copies;
  for (const double error : {kHour, 0.0, -kHour, 2 * kHour, kHour, 0.0, 0.0}) {
    History history = term(etcd_after(copies));
    copies.push_back(change(history, error));
  }
  expect_in_order(copies);
}

TEST_F(HistoryTest, ChangesAfterOneBackupGoByTheTimeThoughItsSerialsAreAhead) {
  History wrong = term();
  std::vector<pb::RecordCopy> copies = {change(wrong, kHour)};
  const Election::Entries backup = etcd_after(copies);
  for (int restores = 0; restores < 8; ++restores) {
    History history = term(backup);
    copies.push_back(change(history, 0));
  }
  expect_in_order(copies);
}

TEST_F(HistoryTest, TheyDoSoThoughTheRunsOfTwoHistoriesAreInterleaved) {
  History wrong = term();
  const pb::RecordCopy kept = change(wrong, kHour);
  std::vector<pb::RecordCopy> copies;
  for (int restores = 0; restores < 8; ++restores) {
    std::vector<pb::RecordCopy> had = {kept};
    for (int terms = 0; terms < 3; ++terms) {
      History history = term(etcd_after(had));
      had.push_back(copies.emplace_back(change(history, 0)));
    }
  }
  expect_in_order(copies);
}

TEST_F(HistoryTest, AChangeFollowsTheRestOfTheTermThatWasBackedUpWhateverTheClocks) {
  for (const auto& [before, after] : {std::pair{kHour, 0.0}, {0.0, -kHour}, {0.0, 0.0}}) {
    History first = term();
    const pb::RecordCopy kept = change(first, before), forgotten = change(first, before);
    History restored = term(etcd_after({kept}));
    expect_in_order({kept, forgotten, change(restored, after)});
  }
}

TEST_F(HistoryTest, ItFollowsALaterTermThatWasForgottenThoughItsOwnClockIsBehind) {
  History first = term();
  const pb::RecordCopy kept = change(first, 0);
  History second = term(etcd_after({kept})), restored = term(etcd_after({kept}));
  const pb::RecordCopy forgotten = change(second, 0), last = change(restored, -kHour);
  known_bug("wrong-clock-orders-two-histories",
            order_of({kept, forgotten, last}).newest().serial() == last.serial(),
            "the forgotten change counts as the later");
}

TEST_F(HistoryTest, ItDoesSoIfBothAreDated) {
  History first = term();
  const pb::RecordCopy kept = change(first, kHour), forgotten = change(first, 0);
  History restored = term(etcd_after({kept}));
  expect_in_order({kept, forgotten, change(restored, -kHour)});
}

// The later history has had more terms, so its serials are the higher.
TEST_F(HistoryTest, ASerialThatIsAheadIsNoTimeThoughItsCopyHasNoDate) {
  History wrong = term();
  const pb::RecordCopy kept = change(wrong, kHour);
  History released = term(etcd_after({kept}));
  pb::RecordCopy forgotten = change(released, 0);
  forgotten.clear_unix_nanoseconds();
  forgotten.clear_earlier();
  History restored = term(etcd_after({kept}));
  History next = term(etcd_after({kept, change(restored, 0)}));
  expect_in_order({kept, forgotten, change(next, 0)});
}

// Compared two at a time, each of these three is later than the one before it, and the first is
// later than the last.
TEST_F(HistoryTest, ACopyThatFollowsAWrongClockShowsHowOldThatChangeIs) {
  History wrong = term(), restored = term();
  const pb::RecordCopy ahead = change(wrong, kHour), outvoted = change(wrong, 0);
  const pb::RecordCopy last = change(restored, 0);
  const std::vector<pb::RecordCopy> copies = {ahead, outvoted, last};
  std::array<size_t, 3> turn = {0, 1, 2};
  do {
    EXPECT_EQ(gathered({copies[turn[0]], copies[turn[1]], copies[turn[2]]}), last.serial());
  } while (std::ranges::next_permutation(turn).found);
}

TEST_F(HistoryTest, AChangeThatAWrongClockUndidIsRedoneOnceSuchACopyIsHeardOf) {
  History wrong = term(), restored = term();
  const pb::RecordCopy ahead = change(wrong, kHour), outvoted = change(wrong, 0);
  pb::RecordCopy last = change(restored, 0);
  last.set_value("the last scene");
  Election::Entries etcd = etcd_after({last});
  etcd[last.key()] = last.value();
  Gathering gathering;
  for (const pb::RecordCopy& copy : {last, ahead}) gathering.add(copy);
  take_back(gathering, etcd);
  ASSERT_EQ(etcd[last.key()], ahead.value()) << "nothing shows yet that its clock was wrong";
  gathering.add(outvoted);
  take_back(gathering, etcd);
  EXPECT_EQ(etcd[last.key()], last.value());
}

TEST_F(HistoryTest, WhatIsTakenBackDoesNotDependOnTheOrderOfArrival) {
  Random random(1);
  for (int round = 0; round < 100; ++round) {
    std::vector<pb::RecordCopy> copies = random_copies(random);
    const uint64_t first = gathered(copies);
    ASSERT_NE(first, 0);
    for (int shuffles = 0; shuffles < 20; ++shuffles) {
      for (size_t left = copies.size(); left > 1; --left)
        std::swap(copies[left - 1], copies[random.below(left)]);
      ASSERT_EQ(gathered(copies), first) << "in round " << round;
    }
  }
}

TEST_F(HistoryTest, CopiesAreInAStrictWeakOrder) {
  Random random(2);
  for (int round = 0; round < 100; ++round) {
    const std::vector<pb::RecordCopy> copies = random_copies(random);
    const CopyOrder order = order_of(copies);
    const auto later = std::bind_front(&CopyOrder::is_later, &order);
    const auto any = [&] { return copies[random.below(copies.size())]; };
    for (int triples = 0; triples < 300; ++triples) {
      const pb::RecordCopy a = any(), b = any(), c = any();
      ASSERT_FALSE(later(a, b) && later(b, a));
      ASSERT_TRUE(!later(a, c) || later(a, b) || later(b, c)) << "in round " << round;
      ASSERT_FALSE(later(a, order.newest()));
    }
  }
}

}  // namespace
}  // namespace ferry::testing
