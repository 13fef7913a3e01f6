#pragma once

#include "render/frame.h"
#include "scene/page_cache.h"
#include "scene/region_cache.h"
#include "worker/librarian.h"
#include "worker/replica_shelf.h"
#include "worker/routes.h"

namespace ferry {

// Regions whose rays go to a deputy.
using Detours = std::vector<std::pair<uint32_t, WorkerNumber>>;

// The one scene that a worker has in memory. It stays when its jobs end, for the next frame.
struct LoadedScene {
  LoadedScene(std::shared_ptr<const SceneIndex> scene, const BlobStore& blobs,
              const MemoryBudget& budget);

  const std::shared_ptr<const SceneIndex> index;
  RegionCache regions;
  PageCache pages;
  // These are for the loop alone.
  ReplicaShelf::Replicas replicas;
  uint64_t replica_bytes = 0;
  Detours detours;
  std::shared_ptr<const Routes> routes;  // Null if they are out of date.
};

// All that tracing a job's rays needs. A copy is a snapshot, which any thread may use.
struct StagedJob {
  JobId id = 0;
  std::shared_ptr<LoadedScene> scene;
  std::shared_ptr<const Frame> frame;
  std::shared_ptr<const std::vector<WorkerNumber>> servers;  // Who has each region on disk.
  std::shared_ptr<const Routes> routes;
};

// Makes the jobs that the plan says to trace ready to be traced.
class Stage {
 public:
  // `on_change` is told of a job that became ready, or whose report changed.
  Stage(WorkerContext& context, Librarian& librarian, std::function<void(JobId)> on_change);

  void apply(const pb::ScenePlan& plan);
  void apply(const pb::JobPlan& plan);
  void forget_scene(const std::string& scene);
  void forget_job(JobId job);
  // After a plan has been applied whole.
  void review();
  // Frees the scene's memory, unless a job needs it.
  void unload();

  // By job number.
  bool is_planned(uint32_t job) const { return jobs_.contains(job); }
  const StagedJob* ready(uint32_t job) const;
  std::vector<JobId> planned() const;
  // It has jobs, and none is ready.
  bool is_preparing() const;
  const StagedJob* ready_by_id(JobId job) const {
    const StagedJob* staged = ready(job_number(job));
    return staged != nullptr && staged->id == job ? staged : nullptr;
  }

  // Null if there is none.
  const std::shared_ptr<LoadedScene>& loaded() const { return loaded_; }
  ReplicaShelf::Size room_for_replicas() const { return room_for_replicas_; }
  // These are for the loaded scene. It has no servers unless it is being traced.
  std::shared_ptr<const std::vector<WorkerNumber>> servers() const;
  void set_replicas(const ReplicaShelf& shelf, const Detours& detours);

  void fail(JobId job, const std::string& reason);
  void describe(JobId job, pb::JobReport& report) const;

 private:
  struct Job {
    pb::JobPlan plan;  // Without its tiles.
    StagedJob staged;
    uint64_t frame_bytes = 0;
    std::string waiting_for;
    std::string failure;
  };
  struct PlannedScene {
    pb::BlobRef index;
    std::shared_ptr<const std::vector<WorkerNumber>> servers;
    uint64_t replica_bytes = 0;
  };
  using Blobs = std::map<BlobId, Bytes>;

  void load_blobs(JobId job, std::vector<pb::BlobRef> wanted, const std::shared_ptr<Blobs>& loaded,
                  const std::function<void()>& then);
  void load_scene(JobId job, const pb::BlobRef& index);
  void load_frame(const pb::JobPlan& plan);
  void renew_routes();
  Job* find(JobId job);

  WorkerContext& context_;
  Librarian& librarian_;
  std::function<void(JobId)> on_change_;
  std::map<std::string, PlannedScene> scenes_;
  std::map<uint32_t, Job> jobs_;
  std::shared_ptr<LoadedScene> loaded_;
  ReplicaShelf::Size room_for_replicas_;
  bool loading_ = false;
};

}  // namespace ferry
