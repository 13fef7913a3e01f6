#pragma once

#include "worker/replicas/replicators.h"

namespace ferry {

// Finds memory for jobs, and for other work such as baking, within the budget of SceneMemory. It
// takes memory from replicas first, and then from the scenes that no job is using. Near the
// cap it also has the allocator return the holes that evicted regions and ended jobs have left.
class MemoryBroker {
 public:
  // `cap` is the limit for the whole process.
  MemoryBroker(Runtime& runtime, uint64_t cap, SceneMemory& memory, Replicators& replicators);

  void set_job_demand(SceneMemory::Demand demand);
  // `make_do` is called before other work is refused memory, and may lower the jobs' demand.
  void call_when_short(std::function<void()> make_do) { make_do_ = std::move(make_do); }
  // Takes memory from the regions, replicas and pages. Returns false if the jobs' frames leave too
  // little.
  bool reserve(uint64_t bytes);
  bool can_reserve(uint64_t bytes);
  // Frees the memory of all scenes and pages, and reserves as much as can be. Returns how much that
  // is. No job may be being traced.
  uint64_t reserve_all();
  // Ends a reservation. The memory must already be back with the operating system.
  void release(uint64_t bytes);

  // Frees the memory of a scene that the farm no longer has.
  void unload(const std::string& scene);

 private:
  void divide();
  void make_room();
  void reclaim();

  Runtime& runtime_;
  SceneMemory& memory_;
  Replicators& replicators_;
  SceneMemory::Demand job_demand_;
  std::function<void()> make_do_ = [] {};
  uint64_t reserved_ = 0;
  Lifetime lifetime_;
};

}  // namespace ferry
