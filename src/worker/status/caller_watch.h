#pragma once

#include <map>

#include "worker/common/context.h"

namespace ferry {

// Notices that a gateway has been restarted, and drops the link to its earlier process. If its
// machine lost power, that link still seems sound, and the first reply would be lost on it. Plans
// say when a worker has been restarted, and heartbeats keep testing the link to the leader.
class CallerWatch {
 public:
  explicit CallerWatch(const WorkerContext& context) : context_(context) {}

  // Call it before the reply is sent.
  void note_call(const Address& from, uint64_t number);

 private:
  const WorkerContext& context_;
  std::map<Address, uint64_t> last_calls_;
};

}  // namespace ferry
