#include "coordinator/scenes/footprint.h"

#include <set>

#include "protocol/memory_budget.h"
#include "scene/resident_region.h"

namespace ferry {

Footprint::Footprint(const SceneIndex& scene) : empty_bytes_(bytes_when_empty(scene)) {
  for (uint32_t region = 0; region < scene.regions().size(); ++region) {
    const std::span<const uint32_t> companions = scene.companions(region);
    regions_.push_back({scene.regions()[region].bytes, {companions.begin(), companions.end()}});
    for (const uint32_t asset : companions)
      companion_bytes_[asset] = Companion::served_bytes(scene.assets()[asset].asset);
  }
}

std::map<WorkerNumber, Footprint::Share> Footprint::shares(
    std::span<const WorkerNumber> servers) const {
  std::map<WorkerNumber, Share> shares;
  std::set<std::pair<WorkerNumber, uint32_t>> counted;
  for (size_t region = 0; region < min(regions_.size(), servers.size()); ++region) {
    if (servers[region] == kNoWorker) continue;
    Share& share = shares[servers[region]];
    share.regions += regions_[region].bytes;
    for (const uint32_t asset : regions_[region].companions) {
      if (counted.emplace(servers[region], asset).second)
        share.companions += companion_bytes_.at(asset);
    }
  }
  return shares;
}

}  // namespace ferry
