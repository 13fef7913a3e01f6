#pragma once

#include "coordinator/common/context.h"
#include "coordinator/membership/membership.h"

namespace ferry {

// Has other nodes read a backup before it is acknowledged. A former copy of the store has the
// marker and all the data, so a leader cannot tell by itself that it has put a backup there.
//
// A few of the workers read it, or the standby coordinators if no worker is up. It passes if one of
// them finds it whole, and no more of them miss it than find it. A node that fails has no vote.
class BackupCheck {
 public:
  // It is given the reason why the backup did not pass, or an empty string.
  using Verdict = std::function<void(const std::string& why_not)>;

  BackupCheck(LeaderContext& context, const Membership& membership)
      : context_(context), membership_(membership) {}

  void hear(const pb::TakeRoll& roll);
  // Calls back once. While no node can read the backup, it keeps asking for a few seconds.
  void check(const ObjectStore::Entry& backup, Verdict verdict);

 private:
  struct Poll;

  // Returns their names, by address.
  std::map<Address, std::string> choose_readers();
  void ask(const ObjectStore::Entry& backup, Instant until, const Verdict& verdict);
  void conclude(const Poll& poll);

  LeaderContext& context_;
  const Membership& membership_;
  std::set<Address> standbys_;  // Those that have been heard in this term.
  Lifetime lifetime_;
};

}  // namespace ferry
