#include "worker/jobs/memory_broker.h"

#include <gmock/gmock.h>

#include "worker/worker_parts.h"

namespace ferry::testing {
namespace {

TEST(MemoryBroker, ReservationsTogetherStayWithinTheBudget) {
  World world;
  WorkerParts worker(world, 0);
  const uint64_t half = worker.context.budget.scene / 2;
  ASSERT_TRUE(worker.broker.reserve(half));
  EXPECT_FALSE(worker.broker.reserve(half));
  worker.trace(row_of_tiles(1, 1), {0});
  EXPECT_FALSE(worker.broker.reserve(half)) << "a new job must not make it forget the first";
  worker.broker.release(half);
  EXPECT_TRUE(worker.broker.reserve(half));
}

TEST(MemoryBroker, FreesASceneOnlyOnceNoJobNeedsIt) {
  World world;
  WorkerParts worker(world, 0);
  worker.trace(row_of_tiles(1, 1), {0});
  const std::string id = worker.scene.index->id().hex();
  const std::weak_ptr<LoadedScene> scene = worker.replicators.find(id)->scene();
  worker.broker.release(worker.broker.reserve_all());
  EXPECT_NE(worker.memory.find(id), nullptr);
  worker.loader.forget_job(WorkerParts::kJob);
  worker.loader.review();
  worker.broker.unload(id);
  EXPECT_TRUE(scene.expired()) << "its replicator must let go too";
}

}  // namespace
}  // namespace ferry::testing
