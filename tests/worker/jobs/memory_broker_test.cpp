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

TEST(MemoryBroker, AnIndexIsReadOnlyOnceItsMemoryCanBeBorrowed) {
  World world;
  WorkerParts worker(world, 0);
  bool lends = false;
  BlobSync sync(worker.context, worker.storage.fetcher(),
                {[](const std::string&) { return nullptr; }, [&](uint64_t) { return lends; },
                 [](uint64_t) {}},
                [](const std::string&) {});
  pb::ScenePlan plan;
  *plan.mutable_index() = blob_ref(worker.scene.index->id(), worker.scene.index->blob().size());
  plan.add_regions(0);
  sync.apply(plan);
  world.run_for(1s);
  EXPECT_EQ(sync.report(plan.index().id()).whole_regions_size(), 0);
  lends = true;
  world.run_for(1s);
  EXPECT_EQ(sync.report(plan.index().id()).whole_regions_size(), 1);
}

}  // namespace
}  // namespace ferry::testing
