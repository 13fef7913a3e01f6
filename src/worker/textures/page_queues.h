#pragma once

#include <deque>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "protocol/control.pb.h"
#include "protocol/terms.h"
#include "protocol/wire/page_name.h"

namespace ferry {

// Applies backpressure to requests for texture pages. A worker has only a few calls in flight to
// each source, so that the whole farm's calls fit in the queue of one popular holder. Other pages
// wait here, where no timeout runs and they block no other source, and then leave in full calls.
class PageQueues {
 public:
  using Source = std::pair<WorkerNumber, pb::ReadPages::Mode>;
  struct Call {
    Source source;
    std::vector<PageName> pages;
  };

  // The most calls that a holder keeps waiting.
  static constexpr size_t kMaxCallsAtAHolder = 4096;

  void add(const Source& source, const PageName& page);
  // Returns the next call that may be made on a farm of that size. Call `finish` when it ends.
  std::optional<Call> start(size_t workers);
  void finish(const Call& call);

  size_t pages_in_calls() const { return pages_in_calls_; }

 private:
  struct Queue {
    std::deque<PageName> waiting;
    size_t calls = 0;
  };

  std::map<Source, Queue> queues_;
  std::set<Source> changed_;  // The sources that may be able to start a call.
  Source last_;               // Sources are served round robin, starting after this one.
  size_t pages_in_calls_ = 0;
};

}  // namespace ferry
