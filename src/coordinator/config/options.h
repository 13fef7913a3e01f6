#pragma once

#include "coordinator/config/job_limits.h"
#include "coordinator/config/replica_allowance.h"
#include "net/transport.h"
#include "protocol/terms.h"
#include "runtime/runtime.h"

namespace ferry {

// How long a worker may be down before its copies are made again elsewhere. Rays and tiles in
// progress never wait for this: they move at once.
inline constexpr Duration kRepairDelay = 10s;

struct CoordinatorOptions {
  std::string name;     // Unique in the farm.
  std::string url;      // Of its HTTP API.
  uint64_t kernel = 0;  // kernel_probe()
  JobLimits limits;
  ReplicaAllowance replicas;
  uint32_t grid_columns = kRelayGridColumns;  // As the workers have it.
  Duration keep_unused = 24h;  // For scenes that have no name, and blobs that belong to none.
  Address address;             // At which it listens to nodes.
  // Told the `address` of whichever coordinator leads, whenever that changes.
  std::function<void(const Address&)> on_leader = [](const Address&) {};
};

}  // namespace ferry
