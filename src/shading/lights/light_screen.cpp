#include "shading/lights/light_screen.h"

#include <boost/container/static_vector.hpp>
#include <cstring>

namespace ferry {
namespace {

// Among lights that all overlap the lists could grow without bound. Beyond this, rays pass
// untested.
constexpr size_t kMostVisits = 4096;

// Nodes or leaves, each with a ray that enters it.
struct Visits {
  // One ray, at those of a node's children.
  void add(uint32_t ray, __m256i children, uint32_t lanes) {
    std::memset(&rays[size], static_cast<int>(ray), kLaneCount);
    size += store_lanes(children, lanes, &links[size]);
  }
  // Those of the eight rays from `first` on, at one child.
  void add(uint32_t first, BvhLink child, uint32_t lanes) {
    const uint64_t numbers =
        std::bit_cast<uint64_t>(kLanesOfMask[lanes]) + first * uint64_t{0x0101010101010101};
    std::memcpy(&rays[size], &numbers, kLaneCount);
    store_words(Words(child.bits).native(), &links[size]);
    size += std::popcount(lanes);
  }

  size_t size = 0;
  std::array<uint8_t, kMostVisits + kLaneCount> rays;
  std::array<BvhLink, kMostVisits + kLaneCount> links;
};

// A SlabRay in each lane, with the same roundings.
class WideSlabs {
 public:
  explicit WideSlabs(auto ray_at) {
    static_assert(offsetof(Ray, direction) == sizeof(Vec3f) && sizeof(Ray) >= sizeof(Floats));
    const PerLane<Floats> words = columns_of(ray_at);
    for (int axis = 0; axis < 3; ++axis) {
      const Floats along = words[3 + axis];
      const Floats inverse = 1 / copysign(max(0x1p-60f, abs(along)), along);
      axes_[axis] = {words[axis], inverse * (1 - 0x1p-20f), inverse * (1 + 0x1p-20f)};
    }
  }

  // The lanes whose ray is in the box anywhere up to its limit.
  Mask cross(const Box& box, Floats limit) const {
    Floats near = 0, far = limit;
#pragma GCC unroll 3
    for (int axis = 0; axis < 3; ++axis) {
      const auto& [origin, near_scale, far_scale] = axes_[axis];
      const Mask is_backward(near_scale.native());  // Only its sign counts.
      const Floats low = box.lower[axis] - origin, high = box.upper[axis] - origin;
      near = max(near, select(is_backward, high, low) * near_scale);
      far = min(far, select(is_backward, low, high) * far_scale);
    }
    return near <= far;
  }

 private:
  struct Axis {
    Floats origin, near_scale, far_scale;
  };

  std::array<Axis, 3> axes_;
};

// Most shots have so few lights that the root is their only node, and most rays miss all its
// children. So there the lanes are rays. Returns a bit for each ray that enters a child.
uint64_t cross_root(const BvhNode& root, std::span<const LightProbe> probes, float slack,
                    Visits& nodes, Visits& leaves) {
  boost::container::static_vector<std::pair<Box, BvhLink>, BvhNode::kWidth> children;
  for (const int lane : root.lanes()) children.emplace_back(root.box(lane), root.link(lane));
  uint64_t entering = 0;
  for (uint32_t first = 0; first < probes.size(); first += kLaneCount) {
    const size_t count = min<size_t>(probes.size() - first, kLaneCount);
    const auto probe = [&](size_t lane) { return probes[first + min(lane, count - 1)]; };
    const WideSlabs slabs([&](int lane) { return probe(lane).ray; });
    const Floats reach = gather([&](int lane) { return probe(lane).limit; }) * slack;
    for (const auto& [box, link] : children) {
      const uint32_t lanes = _bzhi_u32(slabs.cross(box, reach).bits(), count);
      (link.is_leaf() ? leaves : nodes).add(first, link, lanes);
      entering |= uint64_t{lanes} << first;
    }
  }
  return entering;
}

}  // namespace

[[gnu::flatten]] uint64_t screen_for_lights(const AreaLights& lights,
                                            std::span<const LightProbe> probes, float slack) {
  const Bvh& tree = lights.tree();
  if (tree.nodes.empty()) return 0;
  Visits nodes;
  Visits leaves;
  std::array<SlabRay, LightProbe::kMostAtOnce> slabs;
  const uint64_t entering = cross_root(tree.nodes[0], probes, slack, nodes, leaves);
  for (const int ray : Bits(entering)) std::construct_at(&slabs[ray], *probes[ray].ray);
  const auto reach_of = [&](uint32_t ray) { return probes[ray].limit * slack; };

  for (size_t i = 0; i < nodes.size; ++i) {
    if (max(nodes.size, leaves.size) > kMostVisits) return entering;
    const uint32_t ray = nodes.rays[i];
    const BvhNode& node = tree.nodes[nodes.links[i].index()];
    const CrossedChildren crossed = cross_children(node, slabs[ray], reach_of(ray));
    const uint32_t inner = (Words(widen_bytes(node.count.data())) == 0).bits();
    nodes.add(ray, crossed.links, crossed.mask() & inner);
    leaves.add(ray, crossed.links, crossed.mask() & ~inner);
  }

  uint64_t hits = 0;
  for (size_t i = 0; i < leaves.size; ++i) {
    const uint32_t ray = leaves.rays[i];
    const uint32_t emitter = tree.order[leaves.links[i].index()];
    const std::optional<float> distance =
        lights.distance_to(emitter, *probes[ray].ray, slabs[ray], reach_of(ray), probes[ray].time);
    if (distance && *distance <= reach_of(ray)) hits |= uint64_t{1} << ray;
  }
  return hits;
}

}  // namespace ferry
