#pragma once

#include "worker/jobs/memory_broker.h"

namespace ferry {

// Makes the jobs that the plan says to trace ready to be traced. They are loaded side by side, so a
// draft does not wait for another job's large or missing image.
class JobLoader {
 public:
  // `on_change` is called when a job has become ready, or its report has changed.
  JobLoader(const WorkerContext& context, BlobFetcher& fetcher, const PlannedScenes& scenes,
            SceneMemory& memory, MemoryBroker& broker, std::function<void(JobId)> on_change);

  void apply(const pb::JobPlan& plan);
  void forget_job(JobId job);
  // Sets memory aside for the jobs, and starts on whatever they lack. Call it after each plan.
  void review();

  // By job number.
  bool is_planned(uint32_t job) const { return jobs_.contains(job); }
  const LoadedJob* ready(uint32_t job) const;
  std::vector<JobId> planned() const;
  // The numbers of the jobs that are ready, the preferred first.
  std::vector<uint32_t> lineup() const;
  // Whether no job of the same scene is ready and comes before this one. Brief jobs count as last.
  bool is_first_of_its_scene(const LoadedJob& job) const;
  // Whether there are jobs, and none is ready.
  bool is_preparing() const;
  const LoadedJob* ready_by_id(JobId job) const {
    const LoadedJob* loaded = ready(job_number(job));
    return loaded != nullptr && loaded->id == job ? loaded : nullptr;
  }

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

  void load_jobs();
  // True if the job has them all.
  bool fetch_blobs(Job& job);
  void note_fetch(Job& job, const pb::BlobRef& blob, const std::string& error);
  void load_scene(const pb::BlobRef& index);
  void open_scene(const pb::BlobRef& index, std::function<Bytes()> read);
  void end_scene_load(const pb::BlobRef& index, const std::string& fetch_error);
  void build_frame(Job& job, const std::shared_ptr<LoadedScene>& scene);
  void keep_frame(Job& job, std::shared_ptr<const Frame> frame);
  SceneMemory::Demand memory_demand() const;
  Job* find(JobId job);

  const WorkerContext& context_;
  BlobFetcher& fetcher_;
  const PlannedScenes& scenes_;
  SceneMemory& memory_;
  MemoryBroker& broker_;
  std::function<void(JobId)> on_change_;
  std::map<uint32_t, Job> jobs_;
  std::set<std::string> loading_scenes_;
  bool is_building_large_frame_ = false;
};

}  // namespace ferry
