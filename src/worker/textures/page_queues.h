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

// Backpressure on texture pages. A worker has only a few calls out to each source, so few that the
// calls of the whole farm fit in the queue of the one holder that everybody wants. The other pages
// wait here, where no timeout runs and they hold up no other source's, and then leave in full
// calls.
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
  // The next call that may be made, on a farm of so many workers. Follow it with `finish`.
  std::optional<Call> start(size_t workers);
  void finish(const Call& call);

  size_t pages_in_calls() const { return pages_in_calls_; }

 private:
  struct Queue {
    std::deque<PageName> waiting;
    size_t calls = 0;
  };

  std::map<Source, Queue> queues_;
  std::set<Source> changed_;  // Those that may be able to start a call.
  Source last_;               // Sources take turns, from the one after this.
  size_t pages_in_calls_ = 0;
};

}  // namespace ferry
