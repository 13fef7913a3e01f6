#include "coordinator/scenes/hosts.h"

#include <unordered_map>

namespace ferry {
namespace {

// A new leader takes every scene for whole at first, and so leaves running jobs where they are.
bool may_host(const HeldScene& scene) {
  const pb::SceneRecord& record = scene.record();
  return !record.body().empty() && record.was_held() && scene.is_readable() &&
         !scene.is_shelved() && scene.time_since_whole() < kReportingTime &&
         (!record.removed() || scene.is_traced());
}

}  // namespace

void choose_hosts(std::map<std::string, HeldScene>& scenes, const std::set<std::string>& leaving) {
  std::unordered_map<std::string_view, HeldScene*> hosts;
  for (auto& [id, scene] : scenes) {
    if (!may_host(scene) || leaving.contains(id)) continue;
    HeldScene*& host = hosts[scene.record().body()];
    if (host == nullptr || scene.record().pushed_at() < host->record().pushed_at()) host = &scene;
  }
  for (auto& [id, scene] : scenes) {
    const auto host = hosts.find(scene.record().body());
    scene.set_host(host != hosts.end() && scene.is_readable() ? *host->second : scene);
  }
}

}  // namespace ferry
