#pragma once

#include "worker/replicas/replicator.h"

namespace ferry {

// A Replicator for each scene that the job loader has in memory, and the way to the right one.
class Replicators {
 public:
  Replicators(WorkerContext& context, JobLoader& loader);

  // Lets go of the scenes that the job loader has let go of.
  void follow_loader();
  // Evicts the replicas for which there is no longer room.
  void trim();
  // Null if the scene is not in memory.
  Replicator* find(const std::string& scene);

  void apply(const pb::ReplicaAssignments& plan);
  void forget_scene(const std::string& scene) { assignments_.erase(scene); }
  void describe(pb::Heartbeat& heartbeat);

  pb::Response survey(const pb::SurveyRegions& request);

 private:
  WorkerContext& context_;
  JobLoader& loader_;
  std::map<std::string, Replicator> replicators_;
  std::map<std::string, pb::ReplicaAssignments>
      assignments_;  // One may come before its scene is loaded.
};

}  // namespace ferry
