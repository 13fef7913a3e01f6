#pragma once

#include "worker/jobs/memory_broker.h"

namespace ferry {

// Loads the scene, shot, images and light cache of each job that the plan says to trace, and builds
// its Frame. Jobs load concurrently, so a draft does not wait for another job's large or missing
// image.
//
// A job that stops is held, as long as no other work wants this worker's memory. It stays ready, so
// its rays and pieces stay too, and it goes on from there. It is in no lineup, so it gets no turns.
class JobLoader {
 public:
  // `on_change` is called when a job has become ready, or its report has changed.
  JobLoader(const WorkerContext& context, BlobFetcher& fetcher, const PlannedScenes& scenes,
            SceneMemory& memory, MemoryBroker& broker, std::function<void(JobId)> on_change);

  void apply(const pb::JobPlan& plan);
  void forget_job(JobId job);
  // Reserves memory for the jobs, and starts to load whatever they lack. Call it after each plan.
  void review();

  // Loads a scene that no job needs yet, if this worker is idle and has much memory to spare.
  void expect(const std::string& scene);

  // These four take a job's number. `ready` returns null until the job can be traced.
  bool is_planned(uint32_t job) const { return jobs_.contains(job); }
  const LoadedJob* ready(uint32_t job) const;
  // Whether the job is planned, and fits this worker's memory. Otherwise it is not loaded.
  bool has_room_for(uint32_t job) const;
  bool is_held(uint32_t job) const { return is_planned(job) && jobs_.at(job).is_held; }
  // Leaves out those that are held.
  std::vector<JobId> planned() const;
  // Returns the numbers of the jobs that are ready, by priority.
  std::vector<uint32_t> lineup() const;
  // Whether the job has the highest priority among its scene's ready jobs. Brief jobs count last.
  bool is_first_of_its_scene(const LoadedJob& job) const;
  // Whether there are jobs, and none is ready.
  bool is_preparing() const;
  const LoadedJob* ready_by_id(JobId job) const {
    const LoadedJob* loaded = ready(job_number(job));
    return loaded != nullptr && loaded->id == job ? loaded : nullptr;
  }

  void fail(JobId job, const std::string& reason);
  // The same, if the fault is with what the artist submitted.
  void refuse(JobId job, const std::string& reason);
  void describe(JobId job, pb::JobReport& report) const;

 private:
  using Blobs = std::map<BlobId, BlobFetcher::Blob>;
  // What an earlier stage hands on to the next, which then need not parse or build it again.
  struct Common {
    Shot shot;  // The job's own.
    std::shared_ptr<const FrameCore> core;
  };
  struct Job {
    pb::JobPlan plan;  // Its list of tiles is cleared.
    LoadedJob loaded;
    // The job's shot and images. Once the frame is built, only those that are not on this disk are
    // kept, so that peers who are referred here can fetch them.
    Blobs blobs;
    std::shared_ptr<const Common> common;
    std::set<BlobId> requested;
    bool has_room = false;
    bool is_building = false;
    bool is_held = false;
    uint64_t frame_bytes = 0;
    std::string waiting_for;
    std::string failure;
    bool is_bad_input = false;
  };

  void stop(JobId job);
  // Of all, or else of those whose scenes are gone. Returns whether there were any.
  bool let_go_of_held_jobs(bool of_all);
  void save(const Job& job, const BlobId& id);
  void find_room();
  void load_jobs();
  bool share_with_pilot(Job& job, const LoadedScene& scene) const;
  // Returns true if the job already has all its blobs.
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
  std::map<uint32_t, Job>
      handed_on_;  // The stages that this plan has stopped, by their job's number.
  std::set<std::string> loading_scenes_;
  bool is_building_large_frame_ = false;
};

}  // namespace ferry
