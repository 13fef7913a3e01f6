#include "worker/scene/planned_scenes.h"

#include "protocol/server_table.h"

namespace ferry {

void PlannedScenes::apply(const pb::ScenePlan& plan) {
  Scene& scene = scenes_[plan.index().id()];
  scene.index = plan.index();
  scene.replica_bytes = plan.replica_bytes();
  // A new leader does not know at first, and a worker's memory never changes.
  scene.is_too_large |= plan.is_too_large();
}

void PlannedScenes::apply(const pb::ServerChanges& changes) {
  const auto found = scenes_.find(changes.scene());
  if (found == scenes_.end()) return;
  Scene& scene = found->second;
  apply_server_changes(changes, scene.table);
  if (scene.table != *scene.last_servers)
    scene.last_servers = std::make_shared<ServerTable>(scene.table);
  ServerTable suppliers = *scene.suppliers;
  apply_server_changes(changes.suppliers(), suppliers);
  if (suppliers.size() != scene.table.size()) suppliers = scene.table;
  scene.suppliers = std::make_shared<ServerTable>(std::move(suppliers));
  scene.servers = changes.is_traced() ? scene.last_servers : std::make_shared<ServerTable>();
}

std::vector<std::string> PlannedScenes::apply(const pb::Catalog& catalog) {
  std::vector<std::string> removed;
  const std::set<std::string> listed(catalog.scenes().begin(), catalog.scenes().end());
  for (const auto& [id, scene] : scenes_) {
    if (!listed.contains(id)) removed.push_back(id);
  }
  for (const std::string& id : removed) scenes_.erase(id);
  return removed;
}

const PlannedScenes::Scene* PlannedScenes::find(const std::string& id) const {
  const auto found = scenes_.find(id);
  return found == scenes_.end() ? nullptr : &found->second;
}

std::shared_ptr<const ServerTable> PlannedScenes::servers(const SceneIndex& index) const {
  const Scene* scene = find(index.id().hex());
  if (scene == nullptr || scene->servers->size() != index.regions().size()) return nullptr;
  return scene->servers;
}

std::shared_ptr<const ServerTable> PlannedScenes::last_servers(const SceneIndex& index) const {
  const Scene* scene = find(index.id().hex());
  if (scene == nullptr || scene->last_servers->size() != index.regions().size()) return nullptr;
  return scene->last_servers;
}

}  // namespace ferry
