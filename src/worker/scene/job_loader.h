#pragma once

#include "render/frame.h"
#include "worker/scene/scene_memory.h"
#include "worker/storage/blob_fetcher.h"

namespace ferry {

// All that tracing a job's rays needs. A copy is a snapshot, which any thread may use.
struct LoadedJob {
  JobId id = 0;
  std::shared_ptr<LoadedScene> scene;
  std::shared_ptr<const Frame> frame;
  std::shared_ptr<const std::vector<WorkerNumber>> servers;  // Who has each region on disk.
  std::shared_ptr<const Routes> routes;
};

// Makes the jobs that the plan says to trace ready to be traced. They are loaded side by side, so a
// draft does not wait for another job's large or missing image.
class JobLoader {
 public:
  struct Handlers {
    std::function<void(JobId)> on_change;  // A job became ready, or its report changed.
    std::function<void()> on_unload;       // Whoever holds part of a dropped scene must let go.
    std::function<void()> trim_replicas;   // They must be brought within `room_for_replicas`.
  };

  JobLoader(WorkerContext& context, BlobFetcher& fetcher, Handlers handlers);

  void apply(const pb::ScenePlan& plan);
  void apply(const pb::ServerChanges& changes);
  void apply(const pb::JobPlan& plan);
  void forget_scene(const std::string& scene);
  void forget_job(JobId job);
  // After a plan has been applied whole.
  void review();
  // Frees the memory of all scenes, unless a job needs one.
  void unload();
  // Takes memory from the regions and pages, for other work. False if the frames leave too little.
  bool lend(uint64_t bytes);
  // The allocator must have given it up.
  void take_back(uint64_t bytes);

  // By job number.
  bool is_planned(uint32_t job) const { return jobs_.contains(job); }
  const LoadedJob* ready(uint32_t job) const;
  std::vector<JobId> planned() const;
  // The numbers of the jobs that are ready, the preferred first.
  std::vector<uint32_t> lineup() const;
  // The job for which the scene's replicas are chosen. Brief jobs come last for this.
  std::optional<uint32_t> first_job_of(const LoadedScene& scene) const;
  // It has jobs, and none is ready.
  bool is_preparing() const;
  const LoadedJob* ready_by_id(JobId job) const {
    const LoadedJob* loaded = ready(job_number(job));
    return loaded != nullptr && loaded->id == job ? loaded : nullptr;
  }

  // Null if it is not in memory.
  std::shared_ptr<LoadedScene> loaded(const std::string& scene) const {
    return memory_.find(scene);
  }
  BlobFetcher& fetcher() { return fetcher_; }
  PageCache& pages() { return memory_.pages(); }
  ReplicaCache::Size room_for_replicas(const LoadedScene& scene) const;
  // Null unless it is being traced.
  std::shared_ptr<const std::vector<WorkerNumber>> servers(const LoadedScene& scene) const;
  void set_replicas(LoadedScene& scene, const ReplicaCache& replica_cache,
                    const RouteOverrides& route_overrides);

  void fail(JobId job, const std::string& reason);
  void describe(JobId job, pb::JobReport& report) const;

 private:
  using Blobs = std::map<BlobId, BlobFetcher::Blob>;
  struct Job {
    pb::JobPlan plan;  // Without its tiles.
    LoadedJob loaded;
    // Its shot and images. Once its frame is built it keeps those that are not on this disk, for
    // the peers that are referred here.
    Blobs blobs;
    std::set<BlobId> requested;
    bool is_building = false;
    uint64_t frame_bytes = 0;
    std::string waiting_for;
    std::string failure;
  };
  struct PlannedScene {
    pb::BlobRef index;
    std::vector<WorkerNumber> table;  // Of servers, as the leader last left it.
    // The same while the scene is traced, and otherwise empty.
    std::shared_ptr<const std::vector<WorkerNumber>> servers =
        std::make_shared<std::vector<WorkerNumber>>();
    uint64_t replica_bytes = 0;
  };

  void load_jobs();
  // True if the job has them all.
  bool fetch_blobs(Job& job);
  void note_fetch(Job& job, const pb::BlobRef& blob, const std::string& error);
  void load_scene(const pb::BlobRef& index);
  void open_scene(const pb::BlobRef& index, std::function<Bytes()> read);
  void end_scene_load(const pb::BlobRef& index, const std::string& fetch_error);
  void build_frame(Job& job, const std::shared_ptr<LoadedScene>& scene);
  void keep_frame(Job& job, std::shared_ptr<const Frame> frame);
  void divide_memory();
  void make_room();
  void reclaim_memory();
  void renew_routes();
  Job* find(JobId job);

  WorkerContext& context_;
  BlobFetcher& fetcher_;
  Handlers handlers_;
  SceneMemory memory_;
  std::map<std::string, PlannedScene> scenes_;
  std::map<uint32_t, Job> jobs_;
  std::set<std::string> loading_scenes_;
  bool is_building_large_frame_ = false;
  uint64_t lent_ = 0;
  Lifetime lifetime_;
};

}  // namespace ferry
