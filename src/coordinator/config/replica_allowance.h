#pragma once

#include <cstdint>
#include <string>

#include "protocol/replica_price.h"

namespace ferry {

// How much each worker may hold in replicas. By default only its free memory limits that.
struct ReplicaAllowance {
  // Parses "on", "off", or a share of the geometry, such as "5%". Throws BadInput.
  static ReplicaAllowance parse(const std::string& text);

  uint64_t most_bytes(uint64_t geometry_bytes) const;
  // The memory for replicas that the leader counts on in its plans: 2% of the geometry, or a
  // sixteenth of the worker's memory if that is more. Replicas beyond that are evicted on demand.
  uint64_t planned_bytes(uint64_t geometry_bytes, uint64_t worker_memory) const;

  double of_geometry = 1;
  // Only the load simulator changes it, since its regions stand for larger ones.
  double rent_bytes = kRentBytes;
};

}  // namespace ferry
