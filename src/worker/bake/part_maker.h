#pragma once

#include "protocol/harbor_recipe.h"
#include "worker/jobs/memory_broker.h"

namespace ferry {

// Makes parts of a harbor straight onto the worker's own disk. It borrows the memory of the scene,
// so it refuses while a job is being traced.
class PartMaker {
 public:
  PartMaker(const WorkerContext& context, MemoryBroker& broker)
      : context_(context), broker_(broker) {}

  void serve(const pb::MakePart& request, const Endpoint::Respond& respond);

 private:
  const WorkerContext& context_;
  MemoryBroker& broker_;
  std::string recipe_;
  std::optional<Harbor> harbor_;  // Kept between parts, for what it works out once.
  uint32_t making_ = 0;
};

}  // namespace ferry
