#pragma once

#include "simulator/disk.h"
#include "simulator/network.h"
#include "simulator/scripted/scripted_blobs.h"
#include "worker/jobs/known_jobs.h"
#include "worker/leader_link.h"

namespace ferry::simulator {

class ScriptedWorker;

// What the scripted workers of a farm share.
struct Script {
  Timeline& timeline;
  Network& network;
  std::vector<Address> coordinators;
  double units_per_second = 0;  // That each worker finishes, while it has any.
  ScriptedContent content;
  std::map<WorkerNumber, ScriptedWorker*> running;
  // The jobs that were finished before the run began, and the states that a worker has of each.
  std::set<JobId> finished;
  std::function<std::vector<uint32_t>(JobId, WorkerNumber)> finished_tiles;
  uint32_t finished_samples = 0;
};

// A worker as the leader sees it: it has the real LeaderLink, and follows its plans, but its tile
// states and blobs are only names. So one process can hold a thousand, with millions of states.
class ScriptedWorker {
 public:
  // What the leader's plans have done to it.
  struct Tally {
    uint64_t duty_changes =
        0;  // Tiles of running frames that it was given or that were taken away.
    uint64_t frames_stopped = 0;
    uint64_t peers_lost = 0;
    Time last_loss_heard{};
    uint64_t most_reports_in_a_heartbeat = 0;
  };

  ScriptedWorker(Script& script, const std::string& name, const std::string& domain);
  ~ScriptedWorker();

  // Learns of the script's finished jobs, as if it had traced them.
  void take_finished_jobs();
  // The tiles and counts of its states.
  std::set<std::pair<uint32_t, uint32_t>> states_of(JobId job) const;
  WorkerNumber number() const { return context_.cluster.number; }
  const Tally& tally() const { return tally_; }
  ScriptedBlobs& blobs() { return blobs_; }
  Process& process() { return process_; }
  LeaderLink& link() { return link_; }

 private:
  struct Film {
    std::map<uint32_t, pb::TilePlan> tiles;
    uint32_t samples = 0;
    bool is_traced = false;
  };

  void apply(const pb::Plan& plan);
  void apply(const pb::LiveWorkers& live_workers, bool is_whole);
  void apply(const pb::JobPlan& plan);
  void work();
  void finish_a_unit();
  void finish_a_unit_of(JobId job, uint32_t tile);
  void keep(JobId job, uint32_t tile, uint32_t samples);
  uint32_t highest(JobId job, uint32_t tile) const;
  pb::JobReport report(JobId job);

  Script& script_;
  WorkerOptions options_;
  Hardware hardware_;
  Process process_;
  SimulatedTransport transport_;
  Ledger ledger_;
  SimulatedDisk disk_;
  BlobStore unused_store_;
  ScriptedBlobs blobs_;
  Endpoint endpoint_;
  WorkerContext context_;
  LeaderLink link_;
  KnownJobs jobs_;
  bool has_finished_jobs_ = false;
  std::map<JobId, Film> films_;
  std::map<JobId, std::set<std::pair<uint32_t, uint32_t>>> states_;  // Made during the run.
  std::deque<std::pair<JobId, uint32_t>> turns_;
  double units_due_ = 0;
  Instant last_second_;
  uint64_t reports_in_this_heartbeat_ = 0;
  pb::LibraryMark mark_;
  Tally tally_;
  Lifetime lifetime_;
};

}  // namespace ferry::simulator
