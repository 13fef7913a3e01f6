#pragma once

#include "coordinator/jobs/job.h"
#include "coordinator/scenes/scene_library.h"
#include "coordinator/schedule/fair_share.h"
#include "coordinator/schedule/job_room.h"
#include "coordinator/schedule/scene_turns.h"

namespace ferry {

// Decides which jobs the workers have ready to trace, and in what order they prefer them. A worker
// turns to a later job whenever the earlier ones have nothing for it, so it is not idle during the
// tail of a frame. Nothing here is recorded: under a new leader all artists start level.
class Scheduler {
 public:
  Scheduler(LeaderContext& context, const Membership& membership, SceneLibrary& library)
      : context_(context), membership_(membership), library_(library) {}

  // Tells each open job whether it is traced or why not, and when it may end.
  void review(const std::map<uint32_t, Job*>& jobs);
  // The seconds of a thread that the jobs still need. Those count too that wait for workers.
  double backlog(const std::map<uint32_t, Job*>& jobs) const;
  // The same for paths of that scene which have no job yet, and are like those of `example`, if
  // any.
  double seconds_for(uint64_t paths, const std::string& scene, const Job* example) const;
  void add_to_plan(uint64_t since, pb::Plan& plan) const;

 private:
  // A job's effort and progress when it was last started.
  struct Start {
    double thread_seconds = 0;
    double progress = 0;
  };
  // What the latest frame of a view took for each path, in seconds of a thread and in hops.
  struct ViewCost {
    uint32_t place = 0;  // That job's.
    double seconds = 0;
    double hops = 0;
  };
  using Running = std::set<size_t>;  // The jobs to trace, as indices into `line_`.
  // Why some jobs must wait even if the workers have room for them, by their numbers.
  using Waits = std::map<uint32_t, std::string>;

  void clear_the_way(const std::map<uint32_t, Job*>& jobs) const;
  void excuse_those_behind() const;
  void line_up(const std::map<uint32_t, Job*>& jobs);
  void charge(const std::map<uint32_t, Job*>& jobs);
  void note_cost_of_view(const Job& job);
  bool is_too_brief_for_a_pilot(size_t place) const;
  void note_camera(const Job& job);
  bool is_warm_for(const Job& job) const;
  void begin(size_t place, bool is_alone);
  std::vector<Claim> claims_of(std::span<Job* const> wanting) const;
  double threads() const;
  double cost_of_a_path(const std::string& scene, double threads) const;
  double cost_of_a_path(const Job& job, double threads) const;
  Waits waits_for_memory();
  void limit_jobs_per_artist(Waits& waits) const;
  Running choose_running(const Waits& waits) const;
  void follow(const Running& running, const Waits& waits);
  bool may_stop(const Job& job) const;
  bool has_progress(const Job& job) const;
  bool make_room(size_t place, Running& running) const;

  LeaderContext& context_;
  const Membership& membership_;
  SceneLibrary& library_;
  JobRoom room_{context_, membership_};
  FairShare fair_share_;
  SceneTurns turns_;
  std::vector<uint32_t> wanting_;  // The numbers of the jobs in `line_`, sorted.
  std::vector<Job*> line_;
  std::vector<Place> places_;  // One for each job in `line_`.
  Instant lined_up_at_ = context_.runtime.now();
  double utilisation_ = 1;  // The recent share of the farm's time in use, while it had work.
  std::map<uint32_t, Start> starts_;
  std::map<std::string, Effort> effort_by_scene_;
  std::map<std::string, ViewCost> view_costs_;
  // The workers, scene and camera of the last job to start, and the place from which all have
  // had the same.
  std::string camera_;
  uint32_t camera_since_ = 0;
  std::vector<uint32_t> lineup_;  // The numbers of the stages that are traced.
  std::vector<uint32_t> brief_;   // Those of the lineup that are brief.
  uint64_t lineup_revision_ = 1;
};

}  // namespace ferry
