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
  // Call it once a tick. It decides `LeaderContext::leavers_with_copies`.
  void review(const std::vector<WorkerNumber>& keepers);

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
    std::vector<const Entry*> by_serial;
    bool has_failed = false;
  };

  void read(uint64_t from);
  void take(WorkerNumber worker, const pb::RecordCopy& copy);
  void send_all();
  void send(WorkerNumber keeper, size_t first, const Runtime::Task& done);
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
  Lifetime lifetime_;
};

}  // namespace ferry
