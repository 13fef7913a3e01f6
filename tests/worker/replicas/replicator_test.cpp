#include "worker/replicas/replicator.h"

#include <gmock/gmock.h>

#include "worker/worker_parts.h"

namespace ferry::testing {
namespace {

// Worker 0 serves every region, and worker 1 traces.
class ReplicatorTest : public ::testing::Test {
 protected:
  ReplicatorTest() { worker_.trace(row_of_tiles(1, 1), {0}); }

  std::shared_ptr<const Routes> routes() const {
    return current_routes(worker_.job(), worker_.context.cluster);
  }

  void visit(const std::vector<RegionVisits>& visits) {
    worker_.replicators.find(scene_)->note({worker_.job(), true, *routes(), visits, {}, 1ms, 0});
    world_.run_for(1s);
  }

  // Has rays need every region, which the workers from 2 on serve by turns. Those answer no call,
  // so this returns how many fetches have begun after `time`.
  size_t fetches_from_silent_servers(WorkerNumber count, bool is_first_pass, Duration time) {
    std::map<WorkerNumber, ClusterView::Peer> live = {{1, {WorkerParts::address_of(1)}}};
    for (WorkerNumber number = 2; number < 2 + count; ++number) {
      silent_.emplace_back(world_, number).process.pause();
      live[number] = {WorkerParts::address_of(number)};
    }
    worker_.context.cluster.set_live_workers(live);
    ServerTable servers;
    std::vector<RegionVisits> visits;
    for (uint32_t region = 0; region < worker_.scene.index->regions().size(); ++region) {
      servers.push_back(static_cast<WorkerNumber>(2 + region % count));
      visits.push_back({region, 100'000});
    }
    worker_.serve_from(servers);
    for (; time > 0ms; time -= 50ms) {
      worker_.replicators.find(scene_)->note(
          {worker_.job(), true, *routes(), visits, {}, 1ms, 0, is_first_pass});
      world_.run_for(50ms);
    }
    assign(0, 2, true, 0ms);  // That publishes the replicas that are on their way.
    return worker_.job().scene->replicas.size();
  }

  void assign(uint32_t region, WorkerNumber assignee, bool is_ready, Duration wait = 1s) {
    pb::ReplicaAssignments plan;
    plan.set_scene(scene_);
    plan.add_regions(region);
    plan.add_assignees(assignee);
    plan.add_ready(is_ready);
    worker_.replicators.apply(plan);
    world_.run_for(wait);
  }

  void hear_heat(uint32_t region, float visits) {
    pb::SceneHeat heat;
    heat.set_scene(scene_);
    heat.mutable_heat()->add_regions(region);
    heat.mutable_heat()->add_visits(visits);
    worker_.replicators.apply(heat);
    world_.run_for(1s);
  }

  World world_;
  WorkerParts server_{world_, 0};
  WorkerParts worker_{world_, 1};
  std::list<WorkerParts> silent_;
  const std::string scene_ = worker_.scene.index->id().hex();
};

TEST_F(ReplicatorTest, CopiesARegionThatItsRaysOftenNeedAndThenKeepsThoseRays) {
  const std::shared_ptr<const Routes> before = routes();
  visit({{3, 100'000}, {4, 1}});
  EXPECT_EQ(routes()->workers[3], 1);
  EXPECT_NE(routes()->replicas[3], nullptr);
  EXPECT_EQ(routes()->workers[4], 0);
  EXPECT_EQ(before->workers[3], 0) << "a turn that is under way keeps its routes";
  EXPECT_EQ(routes(), routes()) << "nothing has changed, so nothing is built again";
}

TEST_F(ReplicatorTest, CopiesByTheFarmsHeatOnlyWhileIdle) {
  hear_heat(3, 100'000);
  EXPECT_EQ(routes()->replicas[3], nullptr);
  worker_.context.cluster.lineup.clear();
  hear_heat(4, 1);
  EXPECT_NE(routes()->replicas[4], nullptr);
  EXPECT_EQ(routes()->replicas[5], nullptr);
}

TEST_F(ReplicatorTest, AJobFindsOnlyTwoOfAnIdleFarmsCopiesInItsWayAndNoMoreBegin) {
  pb::SceneHeat heat;
  heat.set_scene(scene_);
  for (uint32_t region = 0; region < worker_.scene.index->regions().size(); ++region) {
    heat.mutable_heat()->add_regions(region);
    heat.mutable_heat()->add_visits(100'000);
  }
  std::vector<uint32_t> lineup = std::exchange(worker_.context.cluster.lineup, {});
  server_.process.pause();
  worker_.replicators.apply(heat);
  world_.run_for(1s);
  worker_.context.cluster.lineup = lineup;
  server_.process.resume();
  world_.run_for(5s);
  EXPECT_EQ(worker_.job().scene->replicas.size(), 2);

  worker_.context.cluster.lineup.clear();
  worker_.replicators.apply(heat);
  world_.run_for(5s);
  EXPECT_GT(worker_.job().scene->replicas.size(), 4);
}

TEST_F(ReplicatorTest, IgnoresHeatThatMakesNoSense) {
  worker_.context.cluster.lineup.clear();
  hear_heat(1'000'000, 100'000);
  for (const float visits : {NAN, INFINITY, -1.0F}) hear_heat(3, visits);
  EXPECT_TRUE(worker_.job().scene->replicas.empty());
}

TEST_F(ReplicatorTest, ReadsItsServedRegionsAheadOnlyWhileIdle) {
  server_.trace(row_of_tiles(1, 1), {});
  pb::SceneHeat heat;
  heat.set_scene(scene_);
  for (const bool is_idle : {false, true}) {
    if (is_idle) server_.context.cluster.lineup.clear();
    server_.replicators.apply(heat);
    world_.run_for(5s);
    for (uint32_t region = 0; region < server_.scene.index->regions().size(); ++region)
      EXPECT_EQ(server_.job().scene->regions.is_resident(region), is_idle);
  }
}

TEST_F(ReplicatorTest, DoesWithoutAReplicaThatCannotBeHad) {
  worker_.serve_all_from(2);  // Which does not run.
  visit({{3, 100'000}});
  world_.run_for(1min);
  EXPECT_EQ(routes()->workers[3], 2);
  EXPECT_EQ(worker_.job().scene->replica_bytes, 0);
}

TEST_F(ReplicatorTest, GivesASlowServerOnlyAFewOfItsFetches) {
  EXPECT_EQ(fetches_from_silent_servers(2, false, 200ms), 8);
}

TEST_F(ReplicatorTest, FetchesLittleDuringAPreview) {
  EXPECT_EQ(fetches_from_silent_servers(3, true, 200ms), 2);
}

TEST_F(ReplicatorTest, IsNotHeldUpByOverdueFetchesDuringAPreview) {
  EXPECT_GE(fetches_from_silent_servers(3, true, 1s), 6);
}

TEST_F(ReplicatorTest, CopiesWhatTheLeaderAssignsToIt) {
  assign(5, 1, false);
  EXPECT_NE(routes()->replicas[5], nullptr);
}

TEST_F(ReplicatorTest, SendsRaysToAnotherAssigneeOnlyOnceThatHasItsReplica) {
  assign(5, 2, false);
  EXPECT_EQ(routes()->workers[5], 0);
  assign(5, 2, true);
  EXPECT_EQ(routes()->workers[5], 2);
  worker_.context.cluster.live_workers.erase(2);
  worker_.serve_all_from(1);
  EXPECT_EQ(routes()->workers[5], 1);
}

}  // namespace
}  // namespace ferry::testing
