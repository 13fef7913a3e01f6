#pragma once

#include <deque>

#include "worker/common/context.h"

namespace ferry {

// Answers the calls that read or write the blobs on a worker's disk. However many peers ask at
// once, only a few answers are in memory, and the other calls wait.
class BlobService {
 public:
  explicit BlobService(const WorkerContext& context) : context_(context) {}

  // Takes a write_blob, read_blob or read_range call.
  void serve(pb::Request request, Endpoint::Respond respond);

 private:
  struct Call {
    pb::Request request;
    Endpoint::Respond respond;
  };

  void start(Call call);
  void start_waiting();

  const WorkerContext& context_;
  std::deque<Call> chunk_reads_;
  uint64_t bytes_in_hand_ = 0;
  CoalescingTimer next_look_;
};

}  // namespace ferry
