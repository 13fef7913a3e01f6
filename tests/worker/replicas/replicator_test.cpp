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

  void assign(uint32_t region, WorkerNumber assignee, bool is_ready) {
    pb::ReplicaAssignments plan;
    plan.set_scene(scene_);
    plan.add_regions(region);
    plan.add_assignees(assignee);
    plan.add_ready(is_ready);
    worker_.replicators.apply(plan);
    world_.run_for(1s);
  }

  World world_;
  WorkerParts server_{world_, 0};
  WorkerParts worker_{world_, 1};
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

TEST_F(ReplicatorTest, DoesWithoutAReplicaThatCannotBeHad) {
  worker_.serve_all_from(2);  // Which does not run.
  visit({{3, 100'000}});
  world_.run_for(1min);
  EXPECT_EQ(routes()->workers[3], 2);
  EXPECT_EQ(worker_.job().scene->replica_bytes, 0);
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
