#pragma once

#include <deque>

#include "worker/common/context.h"

namespace ferry {

// Answers the calls that read or write a worker's blobs. However many peers ask at once, it has
// only a few answers in memory: the other calls wait.
class BlobService {
 public:
  explicit BlobService(const WorkerContext& context) : context_(context) {}

  // For write_blob and read_blob.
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
