#pragma once

#include "worker/common/context.h"

namespace ferry {

// Verifies a worker's blobs in the background, so that a damaged copy is replaced while another
// still exists. Blobs that are in doubt, or unread since a restart, are read as fast as the disk
// allows. The rest are read in an endless slow cycle, which slows further while a job is traced.
//
// It begins once a leader has admitted the worker, since what looks like damage to a worker of the
// wrong version may be sound.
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
