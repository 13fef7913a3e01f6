#include "worker/textures/page_queues.h"

namespace ferry {
namespace {

// A holder queues calls in two modes, MAY_DECLINE and MUST_SERVE, so each mode gets half its queue.
// A proxy is asked only by its own row and column of the relay grid.
size_t most_calls_to(const PageQueues::Source& source, size_t workers) {
  constexpr size_t kAskersOfAProxy = 64;
  if (source.second == pb::ReadPages::AS_PROXY) workers = min(workers, kAskersOfAProxy);
  return max<size_t>(PageQueues::kMaxCallsAtAHolder / 2 / max<size_t>(workers, 1), 1);
}

}  // namespace

void PageQueues::add(const Source& source, const PageName& page) {
  queues_[source].waiting.push_back(page);
  changed_.insert(source);
}

std::optional<PageQueues::Call> PageQueues::start(size_t workers) {
  while (!changed_.empty()) {
    const auto next = changed_.upper_bound(last_);
    last_ = next != changed_.end() ? *next : *changed_.begin();
    Call call{last_};
    Queue& queue = queues_.at(call.source);
    if (queue.waiting.empty() || queue.calls >= most_calls_to(call.source, workers)) {
      changed_.erase(call.source);
      if (queue.calls == 0) queues_.erase(call.source);
      continue;
    }
    for (; !queue.waiting.empty() && call.pages.size() < kMaxPagesInACall;
         queue.waiting.pop_front())
      call.pages.push_back(queue.waiting.front());
    ++queue.calls;
    pages_in_calls_ += call.pages.size();
    return call;
  }
  return std::nullopt;
}

void PageQueues::finish(const Call& call) {
  --queues_.at(call.source).calls;
  pages_in_calls_ -= call.pages.size();
  changed_.insert(call.source);
}

}  // namespace ferry
