#pragma once

#include "coordinator/common/context.h"
#include "coordinator/membership/membership.h"

namespace ferry {

// Has other nodes read a backup before it is acknowledged. A former copy of the store has the
// marker and all the data, so a leader cannot tell by itself that it has put a backup there.
//
// The standby coordinators read it, and a few of the workers. A worker must find it whole, or a
// standby if no worker is up, and no standby may miss it. Workers that miss it are overruled only
// by a standby and as many workers that find it. A node that fails has no vote.
//
// Every worker first reads the probe. One whose store is ahead of the leader's reads the backup
// too, and is never overruled.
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

  using Readers = std::map<Address, std::string>;  // Their names.

  void compare_probes(const std::function<void(Readers ahead)>& then);
  Readers choose_workers();
  Readers choose_standbys() const;
  void ask(const ObjectStore::Entry& backup, const Readers& ahead, Instant until,
           const Verdict& verdict);
  void conclude(const Poll& poll);

  LeaderContext& context_;
  const Membership& membership_;
  const Instant elected_at_ = context_.runtime.now();
  std::map<Address, Instant> standbys_;  // When each was last heard.
  Lifetime lifetime_;
};

}  // namespace ferry
