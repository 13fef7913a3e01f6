#pragma once

#include "coordinator/common/blob_holds.h"
#include "coordinator/common/disk_ledger.h"
#include "coordinator/common/farm_clock.h"
#include "coordinator/common/farm_state.h"
#include "coordinator/common/history.h"
#include "coordinator/common/job_numbers.h"
#include "coordinator/common/leader_memory.h"
#include "coordinator/common/logbook.h"
#include "coordinator/common/plan_clock.h"
#include "coordinator/common/refusals.h"
#include "coordinator/common/store_claim.h"
#include "coordinator/election/election.h"
#include "protocol/terms.h"
#include "protocol/wire/endpoint.h"

namespace ferry {

// What every part of a leader is given for one term: the clock, network and election, and the
// little state that several folders share. It holds no parts, so they cannot reach each other
// through it.
struct LeaderContext {
  // What workers' marks and copies of records go by. A restored farm has the id and the folder of
  // the one that it replaces, but nothing that the old one did after the backup is its own.
  uint64_t lineage() const { return claim.key().empty() ? farm.id() : hash_text(claim.key()); }
  void save_farm(std::function<void()> done = [] {}) {
    history.write({{FarmState::kKey, farm.serialized()}}, std::move(done));
  }

  const CoordinatorOptions& options;
  Runtime& runtime;
  Endpoint& endpoint;
  Election& election;

  FarmState farm;
  History history{runtime, election};
  JobNumbers numbers{runtime};
  StoreCatalog store{runtime};
  StoreClaim claim{runtime, store, election};
  FarmClock clock{runtime, election};
  // Whether a worker may yet bring back records that etcd has forgotten. Meanwhile nothing is
  // deleted for want of a record. Recall decides it.
  bool may_lack_records = false;
  PlanClock plan;
  BlobHolds holds{[this] { return runtime.now(); }, options.keep_unused};
  Logbook logbook{runtime};
  LeaderMemory memory{};

  DiskLedger disks{runtime};
  // How many blobs the leader has listed, located, held or judged. A test bounds it for each tick.
  uint64_t blob_steps = 0;
};

}  // namespace ferry
