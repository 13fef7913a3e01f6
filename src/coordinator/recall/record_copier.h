#pragma once

#include "coordinator/recall/recall.h"

namespace ferry {

// Sends the History's changes to three workers, in different failure domains if it can. A change
// counts as copied once one of them has synced it, so a slow worker delays nobody.
//
// When a keeper is new, has lost copies, or is to replace one that is leaving, there is a handover.
// That reads every worker's copies, and gives each keeper the newest of each key, from the oldest
// that it lacks onward. So a keeper's oldest copies are still the first that it drops.
class RecordCopier {
 public:
  RecordCopier(LeaderContext& context, const Membership& membership, const Recall& recall);

  // Calls back once the changes that have committed are copied. etcd has them, so nothing is
  // refused for want of a copy: it also calls back if no worker takes them within a few seconds.
  void when_copied(Runtime::Task done);
  // Call it once a tick.
  void review();
  bool is_handing_over() const { return is_due_ || round_; }
  // Whether a leaving worker's copies have yet to be handed over.
  bool relies_on(WorkerNumber leaver) const {
    return !relieved_.contains(leaver) && recall_.newest_on(leaver) != 0;
  }

 private:
  struct Waiter {
    uint64_t serial;
    Instant until;
    Runtime::Task done;
  };
  struct Entry {
    CopyOrder copies;
    std::map<WorkerNumber, std::set<uint64_t>> serials_on;  // Of the copies on each keeper.
  };
  struct Round {
    std::vector<WorkerNumber> keepers;
    std::vector<WorkerNumber> leavers;
    std::vector<WorkerNumber> unread;
    std::map<std::string, Entry> by_subject;
    bool has_failed = false;
  };

  std::vector<WorkerNumber> choose_keepers() const;
  void send();
  void release_waiters();
  void meet(const std::vector<WorkerNumber>& keepers);
  void hand_over(const std::vector<WorkerNumber>& keepers);
  void read_next();
  void give_what_is_lacking();
  void end_round();

  LeaderContext& context_;
  const Membership& membership_;
  const Recall& recall_;
  bool is_sending_ = false;
  size_t failures_ = 0;  // Each moves the choice on to other workers.
  Instant next_try_;
  std::deque<Waiter> waiters_;
  CoalescingTimer soon_;
  std::map<WorkerNumber, uint32_t> met_;  // With their sessions.
  std::set<WorkerNumber> relieved_;       // The leaving workers whose copies have been handed over.
  bool is_due_ = false;
  int failed_rounds_ = 0;  // In a row.
  Instant next_round_;
  std::optional<Round> round_;
};

}  // namespace ferry
