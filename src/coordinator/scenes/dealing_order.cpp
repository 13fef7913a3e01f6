#include "coordinator/scenes/dealing_order.h"

#include <algorithm>
#include <map>

namespace ferry {
namespace {

double bytes_of_region(const SceneIndex& scene, uint32_t region) {
  return static_cast<double>(scene.regions()[region].bytes) + 1;
}

double bytes_of_all(const SceneIndex& scene, std::span<const uint32_t> regions) {
  double bytes = 0;
  for (const uint32_t region : regions) bytes += bytes_of_region(scene, region);
  return bytes;
}

// Every prototype is taken to be as much work as any other, since the view is not known. Parts are
// drawn from the smallest prototypes while the work lags behind the bytes, and else the largest.
std::vector<uint32_t> order_of_parts(const SceneIndex& scene, std::vector<uint32_t> parts) {
  std::map<uint32_t, double> sizes;
  for (const uint32_t part : parts)
    sizes[scene.map().tree_of_region(part)] += bytes_of_region(scene, part);
  const auto size_of_prototype = [&](uint32_t part) {
    return sizes.at(scene.map().tree_of_region(part));
  };
  std::ranges::stable_sort(parts, {}, size_of_prototype);

  const double mean_size = bytes_of_all(scene, parts) / static_cast<double>(sizes.size());
  std::vector<uint32_t> order;
  double work_ahead = 0;
  for (auto small = parts.begin(), large = parts.end(); small != large;) {
    const uint32_t part = work_ahead <= 0 ? *small++ : *--large;
    work_ahead += bytes_of_region(scene, part) * (mean_size / size_of_prototype(part) - 1);
    order.push_back(part);
  }
  return order;
}

}  // namespace

std::vector<uint32_t> dealing_order(const SceneIndex& scene) {
  std::vector<uint32_t> world;
  std::vector<uint32_t> parts;
  for (uint32_t region = 0; region < scene.regions().size(); ++region)
    (scene.map().is_part(region) ? parts : world).push_back(region);
  if (parts.empty()) return world;

  // Interleave the two lists, placing each region by how far through its own list it is.
  std::vector<std::pair<double, uint32_t>> places;
  for (const std::vector<uint32_t>& list : {world, order_of_parts(scene, parts)}) {
    const double total = bytes_of_all(scene, list);
    double before = 0;
    for (const uint32_t region : list) {
      places.emplace_back((before + bytes_of_region(scene, region) / 2) / total, region);
      before += bytes_of_region(scene, region);
    }
  }
  std::ranges::sort(places);
  std::vector<uint32_t> order;
  for (const auto& [place, region] : places) order.push_back(region);
  return order;
}

}  // namespace ferry
