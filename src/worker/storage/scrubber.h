#pragma once

#include "worker/common/context.h"

namespace ferry {

// Reads a worker's blobs in the background, so that a copy that has rotted is replaced before it is
// the last. Those that are in doubt, or unread since a restart, are read as fast as the disk
// allows. The rest are patrolled for ever, slowly, and more slowly still while a frame is being
// traced.
class Scrubber {
 public:
  explicit Scrubber(const WorkerContext& context);

 private:
  void step();
  void patrol();

  const WorkerContext& context_;
  BlobId patrolled_;
  Instant next_patrol_;
};

}  // namespace ferry
