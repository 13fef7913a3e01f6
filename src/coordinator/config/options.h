#pragma once

#include "coordinator/config/job_limits.h"
#include "coordinator/config/replica_allowance.h"
#include "net/transport.h"
#include "runtime/runtime.h"

namespace ferry {

// A worker's copies are made again elsewhere once it is down and has been silent for this long, in
// which a process can be restarted. Rays and tiles in progress move at once.
inline constexpr Duration kRestartTime = 1500ms;
// Repairs wait this long if there is nothing to copy from, or for a worker that a new leader has
// yet to hear, since the whole farm may be starting. They are also tried again after this long.
inline constexpr Duration kRepairDelay = 10s;

// For this long a worker that is down is taken to be booting, and the farm to have its room.
inline constexpr Duration kBootingTime = 10min;

// How often a leader reviews its state.
inline constexpr Duration kLeaderTick = 20ms;
// The limit for the name of a scene, an artist or a shot, and for a request key.
inline constexpr size_t kMaxNameLength = 200;

struct CoordinatorOptions {
  std::string name;     // Unique in the farm.
  std::string url;      // The URL of its HTTP API.
  uint64_t kernel = 0;  // This build's result of kernel_probe().
  JobLimits limits;
  ReplicaAllowance replicas;
  Duration keep_unused = 24h;                 // How long unnamed scenes and stray blobs are kept.
  uint64_t library_memory = 600 * kMegabyte;  // For what the leader knows of all scenes.
  Address address;  // Where it listens for workers and other coordinators.
  // Called with the leader's `address` whenever the leader changes.
  std::function<void(const Address&)> on_leader = [](const Address&) {};
};

}  // namespace ferry
