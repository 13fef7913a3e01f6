#include "coordinator/common/disk_ledger.h"

#include <gtest/gtest.h>

#include "coordinator/candidate.h"

namespace ferry::testing {
namespace {

// A ledger whose workers report at random, move between volumes, and come and go.
struct RandomLedger {
  static constexpr uint32_t kWorkers = 6;

  void change() {
    const auto worker = static_cast<WorkerNumber>(random.below(kWorkers));
    switch (random.below(4)) {
      case 0: return hear(worker);
      case 1: return promise.add(worker, static_cast<int64_t>(some_bytes()));
      case 2: return promise.clear(worker);
      default:
        if (std::erase(writers, worker) == 0) writers.push_back(worker);
        ledger.set_writers(writers);
    }
  }

  uint64_t some_bytes() { return random.below(4096) * kMegabyte; }

  void hear(WorkerNumber worker) {
    pb::Heartbeat heartbeat;
    heartbeat.set_volume(1 + random.below(4));
    heartbeat.set_free_bytes(some_bytes());
    heartbeat.set_free_bytes_age_ms(random.below(1000));
    heartbeat.mutable_disk_use()->set_blobs(some_bytes() / 16);
    heartbeat.mutable_worker()->set_domain(std::to_string(worker % 3));
    ledger.hear(worker, heartbeat);
  }

  World world;
  simulator::Process process{world.timeline, world.hardware, 0, [](const std::string&) {}};
  simulator::RandomStream random{1};
  DiskLedger ledger{process};
  std::vector<WorkerNumber> writers;
  DiskLedger::Promise promise{ledger};
};

TEST(DiskLedger, AnyTableGivesMoreRoomToAGreaterNeedAndSetsNoneAsideTwice) {
  RandomLedger table;
  DiskLedger& ledger = table.ledger;
  for (int step = 0; step < 2000; ++step) {
    table.change();
    const uint64_t first = table.some_bytes(), queue = first + table.some_bytes();
    ledger.set_aside_for_the_first(first, table.writers, Spread{2, 2});
    ledger.set_aside_for_the_queue(queue, table.writers, Spread{2, 2});
    ASSERT_EQ(broken_invariant(ledger), "") << step;

    std::map<uint64_t, DiskLedger::Disk> volumes;
    for (const WorkerNumber worker : table.writers) {
      volumes[ledger[worker].volume] = ledger[worker];
      double lesser = ledger.room(worker, Need::kNew);
      for (const Need need : {Need::kAdmitted, Need::kSpare, Need::kRepair, Need::kJob}) {
        ASSERT_GE(ledger.room(worker, need), lesser) << step;
        lesser = ledger.room(worker, need);
      }
      ASSERT_LE(lesser, static_cast<double>(ledger[worker].free)) << step;
    }
    uint64_t for_the_first = 0, queued = 0;
    for (const auto& [id, disk] : volumes) {
      for_the_first += disk.for_the_first;
      queued += disk.queued;
    }
    ASSERT_LE(for_the_first, first) << step;
    ASSERT_LE(queued, queue) << step;
  }
}

}  // namespace
}  // namespace ferry::testing
