#pragma once

#include <deque>

#include "protocol/control.pb.h"
#include "protocol/terms.h"

namespace ferry {

// The leader's record of how a scene's table of servers has changed. It gives each worker the
// changes since its last plan, or the whole table if that plan is too old.
class ServerTableLog {
 public:
  // Logs the differences under `revision`. Returns false if there are none.
  bool update(const std::vector<WorkerNumber>& servers, uint64_t revision);
  void add_changes(uint64_t since, pb::ServerChanges& changes) const;

 private:
  std::vector<WorkerNumber> servers_;
  pb::ServerChanges whole_;
  std::deque<std::pair<uint64_t, pb::ServerChanges>> changes_;  // With their revisions.
  uint64_t changes_known_since_ = 0;
};

// Applies changes at a worker. Throws BadInput if a range is outside the table.
void apply_server_changes(const pb::ServerChanges& changes, std::vector<WorkerNumber>& servers);

}  // namespace ferry
