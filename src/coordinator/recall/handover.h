#pragma once

#include "coordinator/recall/recall.h"

namespace ferry {

// Gives the present keepers the earlier copies that they lack, when a keeper is new, has lost some,
// or is to take the place of one that is leaving. It reads every worker's copies, and then sends
// each keeper the newest of each key, from the oldest that it lacks onward. So a keeper's oldest
// copies are still the first that it drops.
class Handover {
 public:
  Handover(LeaderContext& context, const Membership& membership, const Recall& recall)
      : context_(context), membership_(membership), recall_(recall) {}

  // Call it before anything is sent to these keepers.
  void meet(const std::vector<WorkerNumber>& keepers);
  // Call it once a tick.
  void review(const std::vector<WorkerNumber>& keepers);
  // Whether a leaving worker's copies have yet to be handed over.
  bool relies_on(WorkerNumber leaver) const {
    return !relieved_.contains(leaver) && recall_.newest_on(leaver) != 0;
  }

 private:
  struct Entry {
    pb::RecordCopy copy;
    std::set<WorkerNumber> holders;
  };
  struct Round {
    std::vector<WorkerNumber> keepers;
    std::vector<WorkerNumber> leavers;
    std::vector<WorkerNumber> unread;
    std::map<std::string, Entry> by_subject;
    bool has_failed = false;
  };

  void read();
  void take(WorkerNumber worker, const pb::RecordCopy& copy);
  void send_all();
  void finish();

  LeaderContext& context_;
  const Membership& membership_;
  const Recall& recall_;
  std::map<WorkerNumber, uint32_t> met_;  // With their sessions.
  std::set<WorkerNumber> relieved_;       // The leaving workers whose copies have been handed over.
  bool is_due_ = false;
  int failures_ = 0;  // In a row.
  Instant next_try_;
  std::optional<Round> round_;
};

}  // namespace ferry
