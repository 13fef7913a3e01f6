#pragma once

#include <memory>

#include "net/transport.h"
#include "runtime/runtime.h"
#include "store/disk.h"
#include "worker/common/options.h"

namespace ferry {

// Holds regions and tiles, and traces rays. It starts at once, and works for as long as the loop
// runs. Stop the runtime, its pools too, before destroying it. It may be killed at any moment.
class Worker {
 public:
  Worker(WorkerOptions options, Runtime& runtime, Transport& transport, Disk& disk);
  ~Worker();

  // Tells the leader that it is about to stop, so that nobody waits for it. There may be no answer.
  void say_goodbye(std::function<void()> on_heard);

  // What the rays that wait for a thread take. It is never more than MemoryBudget::rays.
  uint64_t queued_ray_bytes() const;

 private:
  class Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace ferry
