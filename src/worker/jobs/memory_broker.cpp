#include "worker/jobs/memory_broker.h"

#include "base/system/resources.h"

namespace ferry {
namespace {

// The caches evict regions and pages without telling the broker, so the broker polls.
constexpr Duration kIdleReviewPeriod = 100ms;
constexpr Duration kTrimPeriod = 1s;

}  // namespace

MemoryBroker::MemoryBroker(Runtime& runtime, uint64_t cap, SceneMemory& memory,
                           Replicators& replicators)
    : runtime_(runtime), memory_(memory), replicators_(replicators) {
  lifetime_.every(runtime, kIdleReviewPeriod, [this] { make_room(); });
  // This is a last resort, because memory that was returned is slow to get back. It starts below
  // the cap, since a cgroup kills at the cap, and counts the kernel's buffers too.
  lifetime_.every(runtime, kTrimPeriod, [this, cap] {
    if (!job_demand_.scenes.empty() && runtime_.usage().resident_bytes > cap - cap / 8)
      runtime_.run_in(Runtime::Pool::kDisk, give_back_free_memory, [] {});
  });
}

void MemoryBroker::set_job_demand(SceneMemory::Demand demand) {
  job_demand_ = std::move(demand);
  divide();
  replicators_.review();  // A new scene inherits replicas before they are evicted.
  make_room();
}

bool MemoryBroker::can_reserve(uint64_t bytes) {
  if (bytes > memory_.room_to_reserve()) make_do_();
  return bytes <= memory_.room_to_reserve();
}

bool MemoryBroker::reserve(uint64_t bytes) {
  if (!can_reserve(bytes)) return false;
  reserved_ += bytes;
  divide();
  make_room();
  return true;
}

uint64_t MemoryBroker::reserve_all() {
  make_do_();
  if (memory_.drop_all()) reclaim();
  const uint64_t bytes = memory_.room_to_reserve();
  reserve(bytes);
  return bytes;
}

void MemoryBroker::release(uint64_t bytes) {
  FERRY_ASSERT(bytes <= reserved_);
  reserved_ -= bytes;
  divide();
  memory_.lend_to_pages();
}

void MemoryBroker::unload(const std::string& scene) {
  job_demand_.scenes.erase(scene);
  divide();
  if (memory_.drop(scene)) reclaim();
}

void MemoryBroker::divide() { memory_.divide({job_demand_.scenes, job_demand_.bytes + reserved_}); }

// Replicas are evicted first, because that may save an idle scene from being dropped whole.
void MemoryBroker::make_room() {
  replicators_.trim();
  memory_.budget_regions();
  const bool has_dropped_hits = memory_.views().expire(runtime_.now());
  if (memory_.drop_least_useful() || has_dropped_hits) reclaim();
}

void MemoryBroker::reclaim() {
  replicators_.review();
  runtime_.run_in(Runtime::Pool::kCompute, give_back_free_memory,
                  [this] { memory_.lend_to_pages(); });
}

}  // namespace ferry
