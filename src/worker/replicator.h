#pragma once

#include "worker/rent_or_buy.h"
#include "worker/replica_fetch.h"

namespace ferry {

// Keeps copies in memory of the regions that this worker's rays need most, so that they need not
// leave. It also copies those that it is deputy for (coordinator/relief.h). Replicas only save
// time: none counts as a copy of anything, and one that cannot be had is done without. They last as
// long as the scene is loaded.
//
// A region's server refers each asker to a random earlier one. So copies spread along a tree, and
// of n copies the server sends about ln n.
class Replicator {
 public:
  Replicator(WorkerContext& context, Stage& stage);

  // Lets go of a scene that the stage has let go of.
  void follow_stage();
  // A turn took so long, and that share of it was for rays that were sent here.
  void note(const StagedJob& job, std::span<const RegionVisits> visits, Duration time,
            double guest_share);

  void apply(const pb::ReliefPlan& plan);
  void describe(pb::Heartbeat& heartbeat);

  void refer(const pb::FindReplica& request, const Endpoint::Respond& respond);
  // False, without responding, unless the blob is a replica's.
  bool serve(const pb::ReadBlob& request, const Endpoint::Respond& respond);

 private:
  struct Waiter {
    pb::ReadBlob request;
    Endpoint::Respond respond;
    Instant until;
  };
  struct Scene {
    explicit Scene(const std::shared_ptr<LoadedScene>& scene)
        : loaded(scene),
          index(scene->index),
          shelf(*index),
          policy(shelf),
          forwarded(index->regions().size()) {}

    std::weak_ptr<LoadedScene> loaded;
    std::shared_ptr<const SceneIndex> index;
    ReplicaShelf shelf;
    RentOrBuy policy;
    std::shared_ptr<const std::vector<WorkerNumber>> servers;
    std::map<uint32_t, std::vector<WorkerNumber>> askers;  // For each region that it serves.
    std::vector<uint32_t> duties;
    Detours detours;
    VisitCounter forwarded;  // This and the next two are since the leader was last told.
    Duration busy{};
    Duration guest_time{};
    uint32_t newest_job = 0;
    bool changed = false;  // Since the stage was last told.
    Lifetime lifetime;
  };

  void follow_relief();
  void review_soon();
  void review();
  void publish();
  void shed();
  void drop(uint32_t region);
  void buy();
  void finish(uint32_t region, FetchedReplica fetched);
  bool is_fetching(const pb::BlobRef& blob) const;
  bool answer(const pb::ReadBlob& request, const Endpoint::Respond& respond) const;
  void answer_waiters();

  WorkerContext& context_;
  Stage& stage_;
  std::unique_ptr<Scene> scene_;
  pb::ReliefPlan relief_;
  Instant last_told_;
  std::vector<uint32_t> fetching_;
  std::vector<Waiter> waiters_;
  bool will_review_ = false;
};

}  // namespace ferry
