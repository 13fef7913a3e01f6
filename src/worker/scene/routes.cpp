#include "worker/scene/routes.h"

namespace ferry {

std::shared_ptr<const Routes> current_routes(const LoadedJob& job, const ClusterView& cluster) {
  LoadedScene& scene = *job.scene;
  if (scene.routes && scene.routes->servers == job.servers) return scene.routes;
  Routes routes{*job.servers, decltype(Routes::replicas)(job.servers->size()), job.servers};
  for (const auto& [region, assignee] : scene.route_overrides) {
    const bool is_up = cluster.address_of(assignee) != nullptr;
    if (is_up && routes.workers[region] != cluster.number) routes.workers[region] = assignee;
  }
  for (const auto& [region, replica] : scene.replicas) {
    if (!replica) continue;
    routes.workers[region] = cluster.number;
    routes.replicas[region] = replica;
  }
  scene.routes = std::make_shared<Routes>(std::move(routes));
  return scene.routes;
}

}  // namespace ferry
