#pragma once

#include "scene/visit_counter.h"
#include "worker/replicas/rent_or_buy.h"
#include "worker/replicas/replica_fetch.h"
#include "worker/scene/planned_scenes.h"
#include "worker/scene/routes.h"
#include "worker/scene/scene_memory.h"
#include "worker/status/job_stats.h"

namespace ferry {

// Keeps copies in memory of the regions that this worker's rays need most, so that they need not
// leave. It also copies those that the leader assigns to it
// (coordinator/scenes/hot_region_balancer.h). Replicas only save time: none counts as a copy of
// anything, and one that cannot be had is done without. There is one of these for each scene that
// is loaded.
//
// Replicas are chosen mainly for the scene's first job in line. The other jobs only fill the time
// that it leaves, and it leaves most when it is stuck at one server. If their rays counted in full,
// they would then keep the cache to themselves and make the farm look evenly busy.
class Replicator {
 public:
  // What one turn of a compute thread showed.
  struct Turn {
    const LoadedJob& job;
    bool is_first_job;  // Of those of this scene.
    const Routes& routes;
    std::span<const RegionVisits> visits;
    std::span<const RegionVisits> retries;  // By rays that came in, and had to leave again.
    Duration time;
    double guest_share;  // The part of `time` that went on rays from other workers.
  };

  Replicator(const WorkerContext& context, JobStats& stats, BlobFetcher& fetcher,
             const PlannedScenes& planned, SceneMemory& memory, std::shared_ptr<LoadedScene> scene);

  const std::shared_ptr<LoadedScene>& scene() const { return scene_; }
  void note(const Turn& turn);

  // Evicts the replicas for which there is no longer room.
  void trim();

  void apply(const pb::ReplicaAssignments& plan);
  void describe(pb::Heartbeat& heartbeat);
  pb::RegionSurvey survey() const;

  // Of a replica that has come.
  std::optional<ByteView> find_blob(const BlobId& id) const { return replica_cache_.find_blob(id); }

 private:
  ReplicaSize room() const;
  void put_first(const LoadedJob& job);
  void review_soon();
  Duration take_stalled_time();
  void review();
  void publish();
  void evict();
  void drop(uint32_t region);
  void buy();
  void finish(uint32_t region, FetchedReplica fetched);

  const WorkerContext& context_;
  JobStats& stats_;
  BlobFetcher& fetcher_;
  const PlannedScenes& planned_;
  SceneMemory& memory_;
  const std::shared_ptr<LoadedScene> scene_;
  const SceneIndex& index_;
  ReplicaCache replica_cache_;
  RentOrBuy policy_;
  std::shared_ptr<const ServerTable> servers_;
  std::vector<uint32_t> assigned_;
  RouteOverrides route_overrides_;
  std::vector<uint64_t> traced_;  // The rays in each region, on this worker.
  VisitCounter retried_;  // This and the next are of the farm's first job, since the last review.
  Duration first_job_time_{};
  Instant last_review_;
  VisitCounter forwarded_;  // This and the next two are since the leader was last told.
  Duration busy_{};
  Duration guest_time_{};
  uint32_t first_job_ = 0;
  std::string view_;  // That job's.
  uint64_t later_turns_ = 0;
  bool changed_ = false;  // Since `publish`.
  Instant last_told_;
  size_t fetches_ = 0;
  CoalescingTimer next_review_;
  Lifetime lifetime_;
};

}  // namespace ferry
