#include "worker/status/caller_watch.h"

namespace ferry {
namespace {

constexpr size_t kMaxCallers = 256;
// A process numbers its calls upward from a random start, so one life's numbers are this close.
constexpr uint64_t kCallsInALife = uint64_t{1} << 40;

}  // namespace

void CallerWatch::note_call(const Address& from, uint64_t number) {
  if (from == context_.cluster.leader || context_.cluster.number_of(from) != kNoWorker) return;
  if (last_calls_.size() == kMaxCallers && !last_calls_.contains(from)) last_calls_.clear();
  uint64_t& last = last_calls_.try_emplace(from, number).first->second;
  if (min(number - last, last - number) > kCallsInALife)
    context_.endpoint.transport().disconnect(from);
  last = number;
}

}  // namespace ferry
