#pragma once

#include <set>

#include "coordinator/config/job_limits.h"
#include "coordinator/config/replica_allowance.h"
#include "coordinator/config/timing.h"
#include "net/transport.h"
#include "store/objects/object_store.h"

namespace ferry {

class Outputs;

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
  // With three, any two workers may be lost together. That takes half as much disk again, so choose
  // it where machines vanish in groups. See journal/one-rule-for-copies.md.
  uint32_t copies = 2;
  // With a store, any number of workers may be lost. It is off because somebody must provide one,
  // so give it wherever machines are rented. Empty means the one that the farm has, if any. See
  // journal/a-durable-store.md.
  std::string store;
  OpenStore open_store;
  // The folder or bucket for the frames of sequences. A farm has none until an operator names one.
  // Empty means the one that the farm has, if any. See journal/one-last-writer.md.
  std::string outputs_location;
  std::shared_ptr<Outputs> outputs;
  // The width of a pilot picture. Only the simulator changes it, since its frames are tiny.
  uint32_t pilot_width = 240;
  // Gives a pilot to every frame that is wider than one, and has every other frame start beside it.
  // It is off because it slows small frames, and is for the simulator. See journal/job-stages.md.
  bool pilots_small_frames = false;
  // On a farm with tokens: is given the digests of some that are revoked, and returns those of all
  // that this coordinator knows to be.
  std::function<std::set<std::string>(const std::set<std::string>&)> pool_revocations;
};

}  // namespace ferry
