#pragma once

#include "protocol/control.pb.h"
#include "worker/scene/loaded_scene.h"

namespace ferry {

// What the leader's plans say of each scene on the farm, whether or not it is in memory here.
class PlannedScenes {
 public:
  struct Scene {
    pb::BlobRef index;
    ServerTable table;  // Kept between plans, because the leader sends only changes.
    std::shared_ptr<const ServerTable> last_servers =
        std::make_shared<ServerTable>();  // A snapshot.
    // The same while the scene is being traced, and otherwise empty.
    std::shared_ptr<const ServerTable> servers = last_servers;
    std::shared_ptr<const ServerTable> suppliers = last_servers;
    uint64_t replica_bytes = 0;  // The most that this worker's replicas of it may take.
    bool is_too_large = false;   // To be loaded here.
  };

  void apply(const pb::ScenePlan& plan);
  void apply(const pb::ServerChanges& changes);
  // Forgets the scenes that are not in the catalog, and returns their ids.
  std::vector<std::string> apply(const pb::Catalog& catalog);

  // Returns null if the farm has no such scene.
  const Scene* find(const std::string& id) const;
  // Returns null unless the scene is being traced.
  std::shared_ptr<const ServerTable> servers(const SceneIndex& index) const;
  // Also for a scene that is not being traced, whose table may be out of date.
  std::shared_ptr<const ServerTable> last_servers(const SceneIndex& index) const;

 private:
  std::map<std::string, Scene> scenes_;
};

}  // namespace ferry
