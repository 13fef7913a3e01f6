#include "worker/replicas/replicators.h"

namespace ferry {

void Replicators::follow_loader() {
  for (auto entry = replicators_.begin(); entry != replicators_.end();) {
    const bool is_loaded = loader_.loaded(entry->first) == entry->second.scene();
    if (!is_loaded) entry->second.turn_away_waiters();
    entry = is_loaded ? std::next(entry) : replicators_.erase(entry);
  }
  for (const auto& entry : reliefs_) find(entry.first);
}

void Replicators::trim() {
  for (auto& entry : replicators_) entry.second.trim();
}

Replicator* Replicators::find(const std::string& scene) {
  const std::shared_ptr<LoadedScene> loaded = loader_.loaded(scene);
  if (!loaded) return nullptr;
  const auto [entry, is_new] = replicators_.try_emplace(scene, context_, loader_, loaded);
  if (is_new && reliefs_.contains(scene)) entry->second.apply(reliefs_.at(scene));
  return &entry->second;
}

void Replicators::apply(const pb::ReliefPlan& plan) {
  if (Replicator* replicator = find(plan.scene())) replicator->apply(plan);
  reliefs_[plan.scene()] = plan;
}

void Replicators::describe(pb::Heartbeat& heartbeat) {
  for (auto& entry : replicators_) entry.second.describe(heartbeat);
}

pb::Response Replicators::refer(const pb::FindReplica& request) {
  Replicator* replicator = find(request.scene());
  return replicator != nullptr ? replicator->refer(request) : pb::Response();
}

pb::Response Replicators::survey(const pb::SurveyRegions& request) {
  pb::Response response;
  if (const Replicator* replicator = find(request.scene()))
    *response.mutable_survey() = replicator->survey();
  return response;
}

bool Replicators::serve(const pb::ReadBlob& request, const Endpoint::Respond& respond) {
  // Whoever has it on disk may be asked by one who has nowhere else to turn.
  if (context_.blobs.has(blob_id(request.blob()))) return false;
  return std::ranges::any_of(replicators_,
                             [&](auto& entry) { return entry.second.serve(request, respond); });
}

}  // namespace ferry
