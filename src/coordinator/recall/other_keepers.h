#pragma once

#include "coordinator/recall/stored_copies.h"

namespace ferry {

// The keepers of copies that are not workers: the coordinators, and the store. They
// cost a change no time, and have it when all the workers that had it are gone.
class OtherKeepers {
 public:
  OtherKeepers(LeaderContext& context, const Membership& membership, Recall& recall,
               RecentCopies& recent);

  void hear(const pb::TakeRoll& roll);
  // Gives the standbys the latest changes. Call it once a tick.
  void review();
  // Whether a new leader should wait a little longer for them before it answers.
  bool are_awaited() const;

 private:
  struct Standby {
    bool is_checked = false;  // It has no news, which a new copy would hide.
    bool is_busy = true;
    uint64_t next = 0;  // The place of the first copy that it has yet to be given.
  };

  void ask(const Address& address);
  void give(const Address& address, Standby& standby);
  bool may_lack_witnesses() const;

  LeaderContext& context_;
  const Membership& membership_;
  Recall& recall_;
  RecentCopies& recent_;
  StoredCopies stored_;
  const Instant elected_at_ = context_.runtime.now();
  std::map<Address, Standby> standbys_;  // One whose call fails is met anew at its next roll.
  Lifetime lifetime_;
};

}  // namespace ferry
