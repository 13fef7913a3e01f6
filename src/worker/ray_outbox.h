#pragma once

#include "protocol/ray_batch.h"
#include "worker/context.h"

namespace ferry {

// Gathers runs into one batch for each peer, since messages cost more than bytes. A batch leaves
// when it is full or has waited long enough, and sooner if this worker has nothing else to do.
class RayOutbox {
 public:
  explicit RayOutbox(WorkerContext& context) : context_(context) {}

  // A run for a worker that is not up is dropped, like any lost message.
  void add(WorkerNumber to, const Run& run);
  void set_idle(bool idle);

 private:
  struct Batch {
    RunWriter runs;
    uint32_t job = 0;  // To which the message is counted.
    Instant opened;
    Instant last_sent;
  };

  Duration patience() const;
  void send(WorkerNumber to, Batch& batch);
  void send_due();
  void look_again();

  WorkerContext& context_;
  std::map<WorkerNumber, Batch> batches_;
  size_t open_batches_ = 0;
  bool idle_ = false;
  bool will_look_again_ = false;
};

}  // namespace ferry
