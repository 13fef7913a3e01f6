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

// A simulated process that claims some resident size, and counts its work on the disk threads.
struct Resident final : Runtime {
  explicit Resident(Runtime& its_process) : process(its_process) {}

  Instant now() const override { return process.now(); }
  double unix_seconds() const override { return process.unix_seconds(); }
  uint64_t random() override { return process.random(); }
  Usage usage() const override { return {.resident_bytes = bytes}; }
  void after(Duration delay, Task task) override { process.after(delay, std::move(task)); }
  void run_in(Pool pool, Task, Task) override { trims += pool == Pool::kDisk ? 1 : 0; }
  void write_log(const LogEntry&) override {}

  Runtime& process;
  uint64_t bytes = 0;
  int trims = 0;
};

TEST(MemoryBroker, ReturnsTheHeapsHolesBeforeTheCapIsReached) {
  World world;
  WorkerParts worker(world, 0);
  Resident resident(worker.process);
  MemoryBroker broker(resident, 100 * kMegabyte, worker.memory, worker.replicators);
  broker.set_job_demand({.scenes = {"a scene"}});
  resident.bytes = 80 * kMegabyte;
  world.run_for(3s);
  EXPECT_EQ(resident.trims, 0);
  resident.bytes = 90 * kMegabyte;
  world.run_for(3s);
  EXPECT_GT(resident.trims, 0);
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
