#include "geometry/moving_bvh.h"

#include "geometry/bvh_builder.h"

namespace ferry {
namespace {

// More keys are kept only if they take the area of the leaves below this share of what it was.
constexpr double kWorthwhileShare = 0.8;
constexpr std::array<size_t, 5> kKeyCounts = {2, 3, 5, 9, 17};

Box box_at(std::span<const Box> keys, double time) {
  if (time >= 1) return keys.back();
  const auto [from, to, weight] = KeyPair::at(to_float(time), static_cast<uint32_t>(keys.size()));
  return {blend(keys[from].lower, keys[to].lower, weight),
          blend(keys[from].upper, keys[to].upper, weight)};
}

// Sets `fitted` so that its blend holds that of `item` at every time, however both are rounded.
void fit(std::span<const Box> item, std::span<Box> fitted) {
  for (size_t key = 0; key < fitted.size(); ++key)
    fitted[key] = box_at(item, time_of_key(key, fitted.size()));
  Box swept;
  for (size_t key = 0; key < item.size(); ++key) {
    swept.add(item[key]);
    const double time = time_of_key(key, item.size());
    const Box reached = box_at(fitted, time);
    const Vec3f down = min(item[key].lower - reached.lower, Vec3f{});
    const Vec3f up = max(item[key].upper - reached.upper, Vec3f{});
    const KeyPair pair = KeyPair::at(to_float(time), static_cast<uint32_t>(fitted.size()));
    for (const uint32_t end : {pair.from, pair.to})
      fitted[end] = {fitted[end].lower + down, fitted[end].upper + up};
  }
  const Vec3f slack = max(abs(swept.lower), abs(swept.upper)) * 0x1p-21f +
                      Vec3f{1, 1, 1} * (max_component(swept.extent()) * 0x1p-15f);
  for (Box& box : fitted) box = {box.lower - slack, box.upper + slack};
}

double mean_area(std::span<const Box> keys) {
  double sum = 0;
  for (size_t key = 0; key + 1 < keys.size(); ++key) {
    sum += keys[key].half_area() + keys[key + 1].half_area() +
           4.0 * box_at(keys.subspan(key, 2), 0.5).half_area();
  }
  return sum / (6.0 * static_cast<double>(keys.size() - 1));
}

struct Following {
  std::vector<NodeKey> keys;
  double leaf_area = 0;
};

// Children come after their parent, so going backwards finds each child's boxes ready.
Following follow(std::span<const BvhNode> nodes, const ItemKeys& keys_of, size_t key_count) {
  Following following{std::vector<NodeKey>(nodes.size() * key_count)};
  std::vector<Box> of_nodes(nodes.size() * key_count);
  std::vector<Box> item;
  std::vector<Box> fitted(key_count);
  std::vector<Box> child;
  for (size_t index = nodes.size(); index-- > 0;) {
    const BvhNode& node = nodes[index];
    std::vector<ChildBoxes> children(key_count);
    for (const int lane : node.lanes()) {
      if (node.count[lane] == 0) {
        const Box* first = &of_nodes[(size_t{node.first_node} + node.offset[lane]) * key_count];
        child.assign(first, first + key_count);
      } else {
        child.assign(key_count, Box{});
        for (uint32_t i = 0; i < node.count[lane]; ++i) {
          item.clear();
          keys_of(node.first_item + node.offset[lane] + i, item);
          fit(item, fitted);
          for (size_t key = 0; key < key_count; ++key) child[key].add(fitted[key]);
        }
        following.leaf_area += mean_area(child);
      }
      for (size_t key = 0; key < key_count; ++key) {
        children[key][lane] = child[key];
        of_nodes[index * key_count + key].add(child[key]);
      }
    }
    for (size_t key = 0; key < key_count; ++key) {
      const BvhNode packed = node_around(children[key]);
      following.keys[index * key_count + key] = {packed.corner, packed.step, packed.planes};
    }
  }
  return following;
}

// Of the leaves: their area if they stood still, and if they followed their items perfectly.
std::pair<double, double> leaf_area_range(std::span<const BvhNode> nodes, const ItemKeys& keys_of) {
  constexpr size_t kTimes = 4;
  double most = 0;
  double least = 0;
  std::vector<Box> item;
  for (const BvhNode& node : nodes) {
    for (const int lane : node.lanes()) {
      if (node.count[lane] == 0) continue;
      std::array<Box, kTimes> leaf;
      for (uint32_t i = 0; i < node.count[lane]; ++i) {
        item.clear();
        keys_of(node.first_item + node.offset[lane] + i, item);
        for (size_t at = 0; at < kTimes; ++at)
          leaf[at].add(box_at(item, (static_cast<double>(at) + 0.5) / kTimes));
      }
      most += node.box(lane).half_area();
      for (const Box& box : leaf) least += double{box.half_area()} / kTimes;
    }
  }
  return {most, least};
}

}  // namespace

std::vector<NodeKey> follow_items(std::span<const BvhNode> nodes, const ItemKeys& keys_of) {
  const auto [most, least] = leaf_area_range(nodes, keys_of);
  Following best{{}, most};
  for (const size_t key_count : kKeyCounts) {
    if (least >= best.leaf_area * kWorthwhileShare) break;
    Following next = follow(nodes, keys_of, key_count);
    if (next.leaf_area < best.leaf_area * kWorthwhileShare) best = std::move(next);
  }
  return std::move(best.keys);
}

}  // namespace ferry
