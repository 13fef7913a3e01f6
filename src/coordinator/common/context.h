#pragma once

#include "coordinator/common/blob_holds.h"
#include "coordinator/common/farm_state.h"
#include "coordinator/common/history.h"
#include "coordinator/common/job_numbers.h"
#include "coordinator/common/leader_memory.h"
#include "coordinator/common/logbook.h"
#include "coordinator/common/plan_clock.h"
#include "coordinator/common/refusals.h"
#include "coordinator/election/election.h"
#include "protocol/terms.h"
#include "protocol/wire/endpoint.h"

namespace ferry {

// What every part of a leader is given for one term: the clock, network and election, and the
// little state that several folders share. It holds no parts, so they cannot reach each other
// through it.
struct LeaderContext {
  const CoordinatorOptions& options;
  Runtime& runtime;
  Endpoint& endpoint;
  Election& election;

  FarmState farm;
  History history{runtime, election};
  JobNumbers numbers{runtime};
  // Whether a worker may yet bring back records that etcd has forgotten. Meanwhile nothing is
  // deleted for want of a record. Recall decides it.
  bool may_lack_records = false;
  // The leaving workers whose copies of records have yet to be handed over.
  std::vector<WorkerNumber> leavers_with_copies;
  PlanClock plan;
  BlobHolds holds{[this] { return runtime.now(); }, options.keep_unused};
  Logbook logbook{runtime};
  LeaderMemory memory{};

  // By worker: about how many bytes of regions and finished tiles it has been told to hold and has
  // not yet reported. RegionCopies and RepairRoom keep the count, and Membership takes it off the
  // worker's free space.
  std::vector<int64_t> awaited_bytes = std::vector<int64_t>(kMaxWorkers);
  // By worker: the bytes of its disk that are set aside for unfinished jobs. Retention sets them.
  std::vector<uint64_t> claimed_bytes = std::vector<uint64_t>(kMaxWorkers);
  // The bytes that the disks lacked for a request that was refused. Retention tries to free them.
  uint64_t wanted_bytes = 0;
  // When they last lacked room that no worker is about to bring back.
  Instant last_lack_of_room = Instant::min();
  // How many blobs the leader has listed, located, held or judged. A test bounds it for each tick.
  uint64_t blob_steps = 0;
};

}  // namespace ferry
