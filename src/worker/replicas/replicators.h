#pragma once

#include "worker/replicas/replicator.h"

namespace ferry {

// Holds a Replicator for each scene that is in memory.
class Replicators {
 public:
  Replicators(const WorkerContext& context, JobStats& stats, BlobFetcher& fetcher,
              const PlannedScenes& planned, SceneMemory& memory);

  // Drops the Replicators of scenes that have left memory, and gives new scenes their assignments.
  void review();
  // Evicts the replicas for which there is no longer room.
  void trim();
  // Returns null if the scene is not in memory.
  Replicator* find(const std::string& scene);

  void apply(const pb::ReplicaAssignments& plan);
  void apply(const pb::SceneHeat& heat);
  void forget_scene(const std::string& scene) { assignments_.erase(scene); }
  void describe(pb::Heartbeat& heartbeat, double congestion);

  pb::Response survey(const pb::SurveyRegions& request);

 private:
  void pass_on();

  const WorkerContext& context_;
  JobStats& stats_;
  BlobFetcher& fetcher_;
  const PlannedScenes& planned_;
  SceneMemory& memory_;
  std::map<std::string, Replicator> replicators_;
  std::map<std::string, pb::ReplicaAssignments>
      assignments_;  // Kept, since a scene may load later.
  std::vector<std::string> last_traced_;
  std::map<std::string, pb::Heat> early_heat_;  // The latest that came before its scene was loaded.
};

}  // namespace ferry
