#pragma once

#include <memory>

#include "net/transport.h"
#include "runtime/runtime.h"
#include "store/disk.h"
#include "worker/common/options.h"

namespace ferry {

// The worker role: it stores regions and tiles, and traces rays. It starts when it is constructed,
// and works for as long as the loop runs. Stop the runtime and its pools before destroying it. The
// process may be killed at any moment without harm to any image.
class Worker {
 public:
  Worker(WorkerOptions options, Runtime& runtime, Transport& transport, Disk& disk);
  ~Worker();

  // Has the farm copy whatever only this worker has, or only those that are leaving. It calls back
  // once that is done, or cannot be: no worker is staying, or is likely to come back.
  void hand_over(std::function<void()> done);
  // Tells the leader that this worker is about to stop, so that nobody waits for a timeout.
  // `on_heard` may never be called.
  void say_goodbye(std::function<void()> on_heard);

  // The memory of the rays that wait for a thread. It never exceeds MemoryBudget::rays.
  uint64_t queued_ray_bytes() const;

 private:
  class Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace ferry
