#pragma once

#include "worker/replicas/replicator.h"

namespace ferry {

// A Replicator for each scene that is in memory, and the way to the right one.
class Replicators {
 public:
  Replicators(const WorkerContext& context, JobStats& stats, BlobFetcher& fetcher,
              const PlannedScenes& planned, SceneMemory& memory);

  // Lets go of the scenes that have left memory, and takes up the assignments of new ones.
  void review();
  // Evicts the replicas for which there is no longer room.
  void trim();
  // Null if the scene is not in memory.
  Replicator* find(const std::string& scene);

  void apply(const pb::ReplicaAssignments& plan);
  void forget_scene(const std::string& scene) { assignments_.erase(scene); }
  void describe(pb::Heartbeat& heartbeat);

  pb::Response survey(const pb::SurveyRegions& request);

 private:
  const WorkerContext& context_;
  JobStats& stats_;
  BlobFetcher& fetcher_;
  const PlannedScenes& planned_;
  SceneMemory& memory_;
  std::map<std::string, Replicator> replicators_;
  std::map<std::string, pb::ReplicaAssignments>
      assignments_;  // One may come before its scene is loaded.
};

}  // namespace ferry
