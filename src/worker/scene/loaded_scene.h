#pragma once

#include <map>

#include "protocol/terms.h"
#include "render/frame.h"
#include "scene/page_cache.h"
#include "scene/region_cache.h"
#include "worker/reuse/view_key.h"

namespace ferry {

class CastTable;
struct Routes;

// For each region of a scene, the worker that serves it.
using ServerTable = std::vector<WorkerNumber>;
// Regions whose rays go to a worker with an assigned replica, in place of their server.
using RouteOverrides = std::vector<std::pair<uint32_t, WorkerNumber>>;
// Indexed by region. A replica is null while it is being fetched.
using Replicas = std::map<uint32_t, std::shared_ptr<const ResidentRegion>>;

// The memory that some replicas take, in bytes.
struct ReplicaSize {
  uint64_t copied = 0;    // Leaves out the companions that served regions need anyway.
  uint64_t resident = 0;  // Includes those companions.

  bool fits(ReplicaSize limit) const {
    return copied <= limit.copied && resident <= limit.resident;
  }
  ReplicaSize operator+(ReplicaSize more) const {
    return {copied + more.copied, resident + more.resident};
  }
  ReplicaSize operator-(ReplicaSize less) const {
    return {copied - less.copied, resident - less.resident};
  }
};

// A scene that a worker has in memory.
struct LoadedScene {
  LoadedScene(std::shared_ptr<const SceneIndex> scene, const BlobSource& blobs,
              std::shared_ptr<RegionPool> pool, PageCache& shared_pages)
      : index(std::move(scene)),
        regions(*index, blobs, std::move(pool), &shared_pages),
        pages(shared_pages) {}

  const std::shared_ptr<const SceneIndex> index;
  RegionCache regions;
  const PageCache& pages;

  // Only the loop may use the members below. The scene's Replicator keeps them up to date.
  Replicas replicas;
  uint64_t served_bytes = 0;   // Of the served regions that are in use, and all companions.
  uint64_t replica_bytes = 0;  // ReplicaSize::copied, for all the replicas.
  RouteOverrides route_overrides;
  std::shared_ptr<const Routes> routes;  // Cached by `current_routes`. Null when out of date.
};

// Everything that is needed to trace a job's rays. A copy is a snapshot that any thread may use.
struct LoadedJob {
  JobId id = 0;
  std::shared_ptr<LoadedScene> scene;
  std::shared_ptr<const Frame> frame;
  std::shared_ptr<const ServerTable> servers;
  ViewKey view;
  std::shared_ptr<CastTable> casts;  // Those of that view. If it is null, none are kept.
  std::shared_ptr<const ServerTable> suppliers;  // As in pb::ServerChanges.
};

}  // namespace ferry
