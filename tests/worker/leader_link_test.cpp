#include "worker/leader_link.h"

#include <gtest/gtest.h>

#include "worker/worker_parts.h"

namespace ferry::testing {
namespace {

TEST(LeaderLink, ReportsAGoalAtOnceButAFloodOfThemAtMostDoublesTheHeartbeats) {
  constexpr WorkerNumber kWorkers = 400;
  World world;
  WorkerParts worker(world, 0);
  for (WorkerNumber peer = 0; peer < kWorkers; ++peer)
    worker.context.cluster.live_workers[peer] = {WorkerParts::address_of(peer)};
  int beats = 0;
  LeaderLink link(worker.context, {.describe_health = [&](pb::Heartbeat&) { ++beats; },
                                   .report_job = [](JobId) { return pb::JobReport(); }});
  world.run_for(1s);
  const auto reach_goals = [&](int goals) {
    beats = 0;
    for (int goal = 0; goal < goals; ++goal) {
      link.touch_job(WorkerParts::kJob);
      link.beat_now();
      world.run_for(5ms);
    }
    return beats;
  };
  EXPECT_GE(reach_goals(2), 2);
  EXPECT_LE(reach_goals(2000), 2 * (10s / heartbeat_spacing(kWorkers)) + 4);
}

}  // namespace
}  // namespace ferry::testing
