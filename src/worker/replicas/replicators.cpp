#include "worker/replicas/replicators.h"

namespace ferry {

Replicators::Replicators(const WorkerContext& context, JobStats& stats, BlobFetcher& fetcher,
                         const PlannedScenes& planned, SceneMemory& memory)
    : context_(context), stats_(stats), fetcher_(fetcher), planned_(planned), memory_(memory) {
  fetcher.also_serve([this](const BlobId& id) -> std::optional<ByteView> {
    for (const auto& [scene, replicator] : replicators_) {
      if (const std::optional<ByteView> blob = replicator.find_blob(id)) return blob;
    }
    return std::nullopt;
  });
}

void Replicators::review() {
  std::erase_if(replicators_, [&](const auto& entry) {
    return memory_.find(entry.first) != entry.second.scene();
  });
  for (const auto& entry : assignments_) find(entry.first);
  pass_on();
  std::erase_if(early_heat_, [&](const auto& entry) {
    Replicator* replicator = find(entry.first);
    if (replicator != nullptr) replicator->apply(entry.second);
    return replicator != nullptr;
  });
  if (context_.cluster.is_tracing()) return;
  for (auto& entry : replicators_) entry.second.review_soon();
}

// A scene that begins to be traced inherits from those that were traced last.
void Replicators::pass_on() {
  std::vector<std::string> traced;
  for (const std::string& scene : memory_.busy_scenes()) {
    Replicator* heir = find(scene);
    if (heir == nullptr || !planned_.servers(*heir->scene()->index)) continue;
    traced.push_back(scene);
    if (std::ranges::count(last_traced_, scene) > 0) continue;
    for (const std::string& earlier : last_traced_) {
      if (const Replicator* other = find(earlier)) heir->inherit(*other);
    }
  }
  if (!traced.empty()) last_traced_ = std::move(traced);
}

void Replicators::trim() {
  for (auto& entry : replicators_) entry.second.trim();
}

Replicator* Replicators::find(const std::string& scene) {
  const std::shared_ptr<LoadedScene> loaded = memory_.find(scene);
  if (!loaded) return nullptr;
  const auto [entry, is_new] =
      replicators_.try_emplace(scene, context_, stats_, fetcher_, planned_, memory_, loaded);
  if (is_new && assignments_.contains(scene)) entry->second.apply(assignments_.at(scene));
  return &entry->second;
}

void Replicators::apply(const pb::ReplicaAssignments& plan) {
  if (Replicator* replicator = find(plan.scene())) replicator->apply(plan);
  assignments_[plan.scene()] = plan;
}

void Replicators::apply(const pb::SceneHeat& heat) {
  if (Replicator* replicator = find(heat.scene())) return replicator->apply(heat.heat());
  early_heat_ = {{heat.scene(), heat.heat()}};
}

void Replicators::describe(pb::Heartbeat& heartbeat, double congestion) {
  for (auto& entry : replicators_) entry.second.describe(heartbeat, congestion);
}

pb::Response Replicators::survey(const pb::SurveyRegions& request) {
  pb::Response response;
  if (const Replicator* replicator = find(request.scene()))
    *response.mutable_survey() = replicator->survey();
  return response;
}

}  // namespace ferry
