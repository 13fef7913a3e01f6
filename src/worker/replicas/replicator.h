#pragma once

#include "scene/visit_counter.h"
#include "worker/replicas/rent_or_buy.h"
#include "worker/replicas/replica_fetch.h"
#include "worker/scene/planned_scenes.h"
#include "worker/scene/routes.h"
#include "worker/scene/scene_memory.h"
#include "worker/status/job_stats.h"

namespace ferry {

// Keeps replicas in memory of the regions that this worker's rays need most, so that those rays
// need not leave. It also copies the regions that the leader assigns to this worker
// (coordinator/scenes/hot_region_balancer.h). Replicas only save time: they are not durable copies,
// and if one cannot be fetched, rays go to the region's server. Each loaded scene has a Replicator.
//
// While the farm is idle, the whole farm's visits count too (coordinator/scenes/heat_map.h). The
// Replicator then copies regions that would not pay in mid-frame, and reads the served regions.
class Replicator {
 public:
  // The measurements of one turn of a compute thread.
  struct Turn {
    const LoadedJob& job;
    bool is_first_job;  // Whether the job is first in the lineup among this scene's jobs.
    const Routes& routes;
    std::span<const RegionVisits> visits;
    std::span<const RegionVisits> retries;  // By incoming rays that had to leave again at once.
    Duration time;
    double guest_share;  // The part of `time` that went on rays from other workers.
    bool is_first_pass = false;
  };

  Replicator(const WorkerContext& context, JobStats& stats, BlobFetcher& fetcher,
             const PlannedScenes& planned, SceneMemory& memory, std::shared_ptr<LoadedScene> scene);

  const std::shared_ptr<LoadedScene>& scene() const { return scene_; }
  void note(const Turn& turn);

  // Takes over what this scene has in common with another, such as its last version: the replicas,
  // which the two then share, and the counts of visits.
  void inherit(const Replicator& other);
  void review_soon();
  // Evicts the replicas for which there is no longer room.
  void trim();

  void apply(const pb::ReplicaAssignments& plan);
  void apply(const pb::Heat& heat);
  // A worker whose links are congested has idle cores, and yet no room for other workers' rays. So
  // it reports those as dearer by `congestion`.
  void describe(pb::Heartbeat& heartbeat, double congestion);
  pb::RegionSurvey survey() const;

  std::optional<ByteView> find_blob(const BlobId& id) const { return replica_cache_.find_blob(id); }

 private:
  struct Fetch {
    WorkerNumber supplier;
    Instant since;
  };

  ReplicaSize room() const;
  bool is_idle() const { return has_idle_heat_ && !context_.cluster.is_tracing(); }
  void note_heat(const Turn& turn);
  void put_first(const LoadedJob& job);
  void review();
  bool follow_servers();
  uint64_t served_bytes_in_use() const;
  void publish();
  void evict();
  void drop(uint32_t region);
  void read_ahead();
  bool may_fetch_more() const;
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
  std::vector<uint64_t> traced_;  // The rays traced here, by region.
  // This and the next four cover the time since the last report to the leader.
  std::map<uint32_t, float> heat_;
  Duration work_{};
  VisitCounter forwarded_;
  Duration busy_{};
  Duration guest_time_{};
  uint32_t first_job_ = 0;
  std::string view_;  // The view of `first_job_`.
  uint64_t later_turns_ = 0;
  bool has_idle_heat_ = false;  // The farm's heat has come, and no turn since.
  // The served regions that are yet to be read ahead, the most visited last.
  std::vector<uint32_t> unread_;
  bool is_reading_ = false;
  bool changed_ = false;  // Whether there are changes to publish.
  Instant last_told_;
  Instant first_job_since_;
  Instant previewing_until_;
  std::map<uint32_t, Fetch> fetches_;  // By region.
  CoalescingTimer next_review_;
  Lifetime lifetime_;
};

}  // namespace ferry
