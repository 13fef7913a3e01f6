#pragma once

#include <map>

#include "protocol/memory_budget.h"
#include "protocol/wire/endpoint.h"
#include "store/blob_store.h"
#include "worker/status/job_profiles.h"
#include "worker/worker.h"

namespace ferry {

// A worker's place in the farm, as the newest leader last described it.
struct ClusterView {
  struct Peer {
    Address address;
    uint32_t session = 0;
    bool drained = false;

    friend bool operator==(const Peer&, const Peer&) = default;
  };

  Address leader;
  uint64_t farm = 0;
  WorkerNumber number = kNoWorker;
  uint16_t session = 0;
  std::map<WorkerNumber, Peer> live_workers;  // The workers that are up.
  std::vector<uint32_t> lineup;      // The numbers of the jobs being traced, the preferred first.
  std::vector<uint32_t> brief_jobs;  // Those of them that have little work left.

  // Null if it is not up.
  const Address* address_of(uint32_t worker) const {
    const auto found = live_workers.find(static_cast<WorkerNumber>(worker));
    return found == live_workers.end() ? nullptr : &found->second.address;
  }

  // A timeout that suits a small farm, made to suit this one. On a big farm messages wait longer
  // for each other, some link is always slow, and a false alarm costs every worker its attempts.
  Duration stretched(Duration timeout) const {
    return timeout * static_cast<int>(clamp<size_t>(live_workers.size(), 40, 200)) / 40;
  }
};

// What a worker did for one job.
struct JobCounters {
  uint64_t rays = 0;
  uint64_t merged_rays = 0;
  uint64_t hops = 0;
  uint64_t messages = 0;
  uint64_t ray_bytes = 0;
  uint64_t result_bytes = 0;
  uint64_t replica_bytes = 0;
  uint64_t texture_bytes = 0;
  uint64_t retried_paths = 0;  // The sum of the next five, which control.proto explains.
  uint64_t shed_paths = 0;
  uint64_t lost_worker_paths = 0;
  uint64_t dropped_paths = 0;
  uint64_t untraceable_paths = 0;
  uint64_t timed_out_paths = 0;
  uint64_t returned_rays = 0;
  uint64_t stolen_paths = 0;
  uint64_t speculated_paths = 0;
  uint64_t finished_paths = 0;
  uint64_t peak_bytes = 0;
  Duration busy{};
};

// What all the parts of a worker share. It outlives them.
struct WorkerContext {
  const WorkerOptions& options;
  Runtime& runtime;
  Endpoint& endpoint;
  BlobStore& blobs;
  const MemoryBudget budget;
  ClusterView cluster;
  std::map<uint32_t, JobCounters> job_counters;  // By job number.
  JobProfiles profiles{options.threads};
};

}  // namespace ferry
