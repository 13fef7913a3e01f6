#pragma once

#include <map>

#include "protocol/api_info.pb.h"
#include "protocol/terms.h"
#include "runtime/runtime.h"

namespace ferry {

// The verdict on the workers of a machine that is half alive: it is cut from another (CutFinder),
// or its link or its disk lags (LagFinder). Every frame would wait for such a machine, whereas a
// dead one costs a second or two. So the one remedy is that its workers count as down, until they
// have shown that the fault is gone.
//
// A worker that has the last copy of a region or a tile is recalled, and is leaving until another
// has that too.
class Quarantine {
 public:
  using Cause = pb::WorkerInfo::Quarantine;

  Quarantine(Cause found, std::string words, Instant now)
      : cause(found), why(std::move(words)), since(now) {}

  void note_last_copies(size_t count, Instant now);
  bool is_counted() const { return last_copies_.has_value(); }
  bool is_recalled() const { return recalled_at_.has_value(); }
  Duration time_recalled(Instant now) const { return now - recalled_at_.value_or(now); }

  Cause cause;
  std::string why;  // For people.
  Instant since;
  // After a cut: the peers that it must reach, and whether each has just answered it.
  std::map<WorkerNumber, bool> accusers;
  // After a lag: the bytes a second that a trial must show.
  double pass_mark = 0;

 private:
  std::optional<size_t> last_copies_;
  std::optional<Instant> recalled_at_;
  Instant last_progress_;
};

}  // namespace ferry
