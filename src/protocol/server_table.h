#pragma once

#include <deque>

#include "protocol/control.pb.h"
#include "protocol/terms.h"

namespace ferry {

// The leader's record of how a scene's table of servers has changed. It gives each worker the
// changes since its last plan, or the whole table if that plan is too old.
class ServerTableLog {
 public:
  // False if the table is as it was, and then `revision` is not used.
  bool update(const std::vector<WorkerNumber>& servers, uint64_t revision);
  void add_changes(uint64_t since, pb::ServerChanges& changes) const;

 private:
  std::vector<WorkerNumber> servers_;
  pb::ServerChanges whole_;
  std::deque<std::pair<uint64_t, pb::ServerChanges>> changes_;  // With their revisions.
  uint64_t changes_known_since_ = 0;
};

// The worker's side. Throws BadInput if a run is not in the table.
void apply_server_changes(const pb::ServerChanges& changes, std::vector<WorkerNumber>& servers);

}  // namespace ferry
