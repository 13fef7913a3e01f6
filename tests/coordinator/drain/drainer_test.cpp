#include "coordinator/drain/drainer.h"

#include <gtest/gtest.h>

#include "coordinator/leader_parts.h"
#include "support/noise.h"
#include "support/storage_farm.h"

namespace ferry::testing {
namespace {

// With a slow etcd, a sweep takes longer than the drain's counts are apart.
TEST(Drainer, CollectionGoesOnBesideADrainedWorker) {
  StorageFarm farm(4);
  SceneLibrary library(farm.context, farm.membership, farm.directory, {});
  JobBoard board(farm.context, farm.membership, farm.directory, library, {}, [] {});
  const Recall recall(farm.context, farm.membership, {}, nullptr);
  const RecordCopier records(farm.context, farm.membership, recall);
  Drainer drainer(farm.context, farm.membership, farm.copier, records, library, board);
  farm.membership.set_draining(3, true);
  farm.membership[3].reported = 1;
  farm.membership[3].unreported_below = 0;
  ASSERT_TRUE(farm.run_until([&] {
    drainer.review();
    return farm.membership[3].is_drained();
  }));

  farm.world.etcd.latency = 1s;
  std::vector<BlobId> garbage;
  for (WorkerNumber worker = 0; worker < 3; ++worker)
    garbage.push_back(farm[worker].blobs.put(noise(10, worker)));
  farm.context.holds.hold(garbage);
  for (const BlobId& id : garbage) {
    EXPECT_TRUE(farm.run_until([&] {
      drainer.review();
      return farm.count_copies(id) == 0;
    }));
  }
  EXPECT_TRUE(farm.membership[3].is_drained());
}

TEST(Drainer, CopiesTheStraysThatMayBeOfASceneOfAnotherVersion) {
  StorageFarm farm(4);
  SceneLibrary library(farm.context, farm.membership, farm.directory, LeaderParts::entries());
  library.scenes().begin()->second.set_unreadable();
  JobBoard board(farm.context, farm.membership, farm.directory, library, {}, [] {});
  const Recall recall(farm.context, farm.membership, {}, nullptr);
  const RecordCopier records(farm.context, farm.membership, recall);
  Drainer drainer(farm.context, farm.membership, farm.copier, records, library, board);
  const BlobId region = farm[3].blobs.put(noise(10));
  farm.membership.set_draining(3, true);
  farm.membership[3].reported = 1;
  farm.membership[3].unreported_below = 0;
  ASSERT_TRUE(farm.run_until([&] {
    drainer.review();
    return farm.membership[3].is_drained();
  }));
  farm.kill(3);
  EXPECT_EQ(farm.count_copies(region), 2);
}

// A closed job that awaits its audit counts as relying on the worker, which would undo the drain.
TEST(Drainer, TheEndOfADrainCallsForNoAudit) {
  TestMembership workers({"a", "b", "c"});
  Membership& membership = workers.get();
  membership.set_draining(2, true);
  workers.run_for(1s);
  const uint64_t audited_at = membership.copies_revision();
  const uint64_t planned_at = membership.revision();
  membership.set_needed_for(2, "");
  workers.run_for(1s);
  EXPECT_EQ(membership.copies_revision(), audited_at);
  pb::LiveWorkers news;
  ASSERT_TRUE(news.ParseFromString(membership.encoded_live_workers(planned_at)));
  ASSERT_EQ(news.peers_size(), 1);
  EXPECT_TRUE(news.peers(0).drained());
}

TEST(Drainer, AFailingDiskMayStillHaveTheSecondCopyOfATile) {
  LeaderParts leader;
  Job& job = leader.add_job("ann");
  leader.run_for(1s);
  pb::JobReport report;
  report.add_tiles(0);
  report.add_samples(4);
  for (const WorkerNumber worker : {0, 1}) job.hear(worker, report);
  leader.run_for(2s);
  ASSERT_EQ(job.film().recorded()[0], 4);

  job.hear(0, {});
  EXPECT_EQ(job.image().count_relying_on(0), 0);
  leader.workers.get()[0].cannot_write = true;
  EXPECT_EQ(job.image().count_relying_on(0), 1);
  job.hear(2, report);
  EXPECT_EQ(job.image().count_relying_on(0), 0);
}

}  // namespace
}  // namespace ferry::testing
