#pragma once

#include "coordinator/recall/handover.h"

namespace ferry {

// Sends the History's changes to three workers, in different failure domains if it can. A change
// counts as copied once one of them has synced it, so a slow worker delays nobody.
class RecordCopier {
 public:
  RecordCopier(LeaderContext& context, const Membership& membership, const Recall& recall);

  // Calls back once the changes that have committed are copied. etcd has them, so nothing is
  // refused for want of a copy: it also calls back if no worker takes them within a few seconds.
  void when_copied(Runtime::Task done);
  // Call it once a tick.
  void review();
  bool relies_on(WorkerNumber leaver) const { return handover_.relies_on(leaver); }

 private:
  struct Waiter {
    uint64_t serial;
    Instant until;
    Runtime::Task done;
  };

  std::vector<WorkerNumber> choose_keepers() const;
  void send();
  void release_waiters();

  LeaderContext& context_;
  const Membership& membership_;
  const Recall& recall_;
  Handover handover_{context_, membership_, recall_};
  bool is_sending_ = false;
  size_t failures_ = 0;  // Each moves the choice on to other workers.
  Instant next_try_;
  std::deque<Waiter> waiters_;
  CoalescingTimer soon_;
};

}  // namespace ferry
