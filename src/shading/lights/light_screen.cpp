#include "shading/lights/light_screen.h"

#include <cstring>

namespace ferry {
namespace {

// Among lights that all overlap the lists could grow without bound. Beyond this, every ray passes.
constexpr size_t kMostVisits = 4096;

// For each set of lanes, their numbers.
constexpr auto kLanesOf = [] {
  std::array<PerLane<uint8_t>, 256> lists{};
  for (uint32_t lanes = 0; lanes < lists.size(); ++lanes) {
    for (uint8_t lane = 0, count = 0; lane < kLaneCount; ++lane) {
      if ((lanes >> lane & 1) != 0) lists[lanes][count++] = lane;
    }
  }
  return lists;
}();

// Nodes or leaves, each with a ray that enters it.
struct Visits {
  void add(uint32_t ray, Words its_links, uint32_t lanes) {
    const Floats kept =
        shuffled(float_of_bits(its_links), Words(widen_bytes(kLanesOf[lanes].data())));
    std::memset(&rays[size], static_cast<int>(ray), kLaneCount);
    std::memcpy(&links[size].bits, &kept, sizeof(kept));
    size += std::popcount(lanes);
  }

  size_t size = 0;
  std::array<uint8_t, kMostVisits + kLaneCount> rays;
  std::array<BvhLink, kMostVisits + kLaneCount> links;
};

}  // namespace

[[gnu::flatten]] uint64_t screen_for_lights(const AreaLights& lights,
                                            std::span<const LightProbe> probes) {
  const Bvh& tree = lights.tree();
  if (tree.nodes.empty()) return 0;
  Visits nodes;
  Visits leaves;
  std::array<SlabRay, LightProbe::kMostAtOnce> slabs;
  for (uint32_t ray = 0; ray < probes.size(); ++ray) {
    std::construct_at(&slabs[ray], *probes[ray].ray);
    nodes.add(ray, 0, 1);
  }
  const auto reach_of = [&](uint32_t ray) {
    return probes[ray].limit * AreaLights::kBeyondMargins;
  };

  for (size_t i = 0; i < nodes.size; ++i) {
    if (max(nodes.size, leaves.size) > kMostVisits) return ~uint64_t{0};
    const uint32_t ray = nodes.rays[i];
    const BvhNode& node = tree.nodes[nodes.links[i].index()];
    const CrossedChildren crossed = cross_children(node, slabs[ray], reach_of(ray));
    const uint32_t inner = (Words(widen_bytes(node.count.data())) == 0).bits();
    nodes.add(ray, Words(crossed.links), crossed.mask() & inner);
    leaves.add(ray, Words(crossed.links), crossed.mask() & ~inner);
  }

  uint64_t hits = 0;
  for (size_t i = 0; i < leaves.size; ++i) {
    const uint32_t ray = leaves.rays[i];
    const uint32_t emitter = tree.order[leaves.links[i].index()];
    if (lights.distance_to(emitter, *probes[ray].ray, slabs[ray], reach_of(ray), probes[ray].time))
      hits |= uint64_t{1} << ray;
  }
  return hits;
}

}  // namespace ferry
