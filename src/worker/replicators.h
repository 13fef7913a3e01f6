#pragma once

#include "worker/replicator.h"

namespace ferry {

// A Replicator for each scene that the stage has in memory, and the way to the right one.
class Replicators {
 public:
  Replicators(WorkerContext& context, Stage& stage) : context_(context), stage_(stage) {}

  // Lets go of the scenes that the stage has let go of.
  void follow_stage();
  // Null if the scene is not in memory.
  Replicator* find(const std::string& scene);

  void apply(const pb::ReliefPlan& plan);
  void forget_scene(const std::string& scene) { reliefs_.erase(scene); }
  void describe(pb::Heartbeat& heartbeat);

  pb::Response refer(const pb::FindReplica& request);
  pb::Response survey(const pb::SurveyRegions& request);
  // False, without responding, unless the blob is a replica's.
  bool serve(const pb::ReadBlob& request, const Endpoint::Respond& respond);

 private:
  WorkerContext& context_;
  Stage& stage_;
  std::map<std::string, Replicator> replicators_;
  std::map<std::string, pb::ReliefPlan> reliefs_;  // One may come before its scene is loaded.
};

}  // namespace ferry
