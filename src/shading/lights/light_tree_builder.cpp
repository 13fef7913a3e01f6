#include <algorithm>

#include "base/error.h"
#include "base/math/box.h"
#include "shading/lights/light_tree.h"

namespace ferry {
namespace {

constexpr int kBins = 12;
// Below this many levels groups are simply halved, which bounds the time that a build can take.
constexpr uint32_t kHeuristicDepth = 16;
// The least share of the whole intensity that an emitter counts as having.
constexpr double kLeastShare = 0x1p-60;

// Of one emitter, or of several.
struct Tally {
  Box box;
  float share = 0;

  void add(const Tally& other) {
    box.add(other.box);
    share += other.share;
  }
  double cost() const { return share * length_squared(to_double(box.extent())); }
};

struct Item : Tally {
  uint32_t emitter;
};

struct Group {
  explicit Group(std::span<Item> members) : items(members) {
    for (const Item& item : items) tally.add(item);
  }

  std::span<Item> items;
  Tally tally;
};

// A cut between two bins along one axis.
struct Split {
  int axis = 0;
  float start = 0;
  float scale = 0;
  int first_right_bin = 0;
  double cost = std::numeric_limits<double>::infinity();

  int bin(const Item& item) const {
    return min(kBins - 1, static_cast<int>((item.box.center()[axis] - start) * scale));
  }
};

Split best_split(std::span<const Item> items, int axis) {
  float least = kInfinity;
  float most = -kInfinity;
  for (const Item& item : items) {
    least = min(least, item.box.center()[axis]);
    most = max(most, item.box.center()[axis]);
  }
  if (!(most - least > 0x1p-100f)) return {};

  Split split{axis, least, kBins / (most - least)};
  std::array<Tally, kBins> bins;
  for (const Item& item : items) bins[split.bin(item)].add(item);

  // The first bin and the last are never empty.
  std::array<double, kBins> right_costs{};
  Tally right;
  for (int bin = kBins - 1; bin > 0; --bin) {
    if (bins[bin].share == 0) continue;
    right.add(bins[bin]);
    right_costs[bin] = right.cost();
  }
  Tally left = bins[0];
  for (int bin = 1; bin < kBins; ++bin) {
    if (bins[bin].share == 0) continue;
    if (const double cost = left.cost() + right_costs[bin]; cost < split.cost) {
      split.cost = cost;
      split.first_right_bin = bin;
    }
    left.add(bins[bin]);
  }
  return split;
}

// Puts the left side's items first, and says how many they are.
size_t divide(std::span<Item> items, bool by_cost) {
  Split best;
  for (int axis = 0; by_cost && axis < 3; ++axis) {
    if (const Split split = best_split(items, axis); split.cost < best.cost) best = split;
  }
  if (best.first_right_bin == 0) return items.size() / 2;
  // Not std::partition, whose order differs from one library to the next.
  size_t on_left = 0;
  for (Item& item : items) {
    if (best.bin(item) < best.first_right_bin) std::swap(item, items[on_left++]);
  }
  return on_left;
}

// The children of one node. Groups too big for a node of their own are divided, the costliest
// first, and any lanes left over go to dissolving small groups, which would each waste a node.
std::vector<Group> children_of(std::span<Item> items, bool by_cost) {
  std::vector<Group> groups = {Group(items)};
  const auto costliest = [&](size_t least_items, size_t most_items) {
    Group* best = nullptr;
    for (Group& group : groups) {
      if (group.items.size() < least_items || group.items.size() > most_items) continue;
      if (!best || std::pair(group.tally.cost(), group.items.size()) >
                       std::pair(best->tally.cost(), best->items.size())) {
        best = &group;
      }
    }
    return best;
  };
  while (groups.size() < LightNode::kWidth) {
    if (Group* large = costliest(LightNode::kWidth + 1, items.size())) {
      const std::span<Item> members = large->items;
      const size_t on_left = divide(members, by_cost);
      *large = Group(members.first(on_left));
      groups.emplace_back(members.subspan(on_left));
    } else if (Group* small = costliest(2, LightNode::kWidth + 1 - groups.size())) {
      const std::span<Item> members = small->items;
      *small = Group(members.first(1));
      for (Item& item : members.subspan(1)) groups.emplace_back(std::span(&item, 1));
    } else {
      break;
    }
  }
  return groups;
}

// Of the sum of two angles, or -1 if that is over a half turn.
double cos_of_sum(double cos_a, double cos_b) {
  if (cos_a + cos_b <= 0) return -1;
  return cos_a * cos_b - std::sqrt(max(0.0, (1 - cos_a * cos_a) * (1 - cos_b * cos_b)));
}

// The share of all directions that a cone lights, counting its fade as half lit.
double coverage(double cos_spread, double cos_fade) {
  return max(0x1p-24, (2 - cos_spread - cos_of_sum(cos_spread, cos_fade)) / 4);
}

EmitterBounds enclose(const Group& group, std::span<const EmitterBounds> emitters) {
  Vec3d heading;
  double flux = 0;
  for (const Item& item : group.items) {
    const EmitterBounds& emitter = emitters[item.emitter];
    const double covered = coverage(emitter.cos_spread, emitter.cos_fade);
    heading += to_double(emitter.axis) * (item.share * (1 - covered));
    flux += item.share * covered;
  }
  const Vec3d axis = normalize_or(heading, {0, 0, 1});
  double cos_spread = 1;
  float cos_fade = 1;
  for (const Item& item : group.items) {
    const EmitterBounds& emitter = emitters[item.emitter];
    const double cos_apart = dot(axis, normalize(to_double(emitter.axis)));
    cos_spread = min(cos_spread, cos_of_sum(cos_apart, emitter.cos_spread));
    cos_fade = min(cos_fade, emitter.cos_fade);
  }
  // Emitters that face different ways are not all at their brightest at once.
  return {group.tally.box, to_float(axis), static_cast<float>(cos_spread), cos_fade,
          flux / coverage(cos_spread, cos_fade)};
}

void store(const EmitterBounds& bounds, LightNode& node, uint32_t lane) {
  const auto round_down = [](float value) {
    return static_cast<int16_t>(std::floor(value * LightNode::kUnit));
  };
  for (int k = 0; k < 3; ++k) {
    const float center = bounds.box.center()[k];
    const float half_extent = max(bounds.box.upper[k] - center, center - bounds.box.lower[k]);
    node.center[k][lane] = center;
    node.half_extent[k][lane] = ShortFloat(half_extent * (1 + 0x1p-8f));
    node.axis[k][lane] = round_down(bounds.axis[k] + 0.5f / LightNode::kUnit);
  }
  node.intensity[lane] = ShortFloat(static_cast<float>(bounds.intensity));
  node.cos_spread[lane] = round_down(bounds.cos_spread);
  node.cos_fade[lane] = round_down(bounds.cos_fade - 1 / LightNode::kUnit);
}

}  // namespace

LightTree::LightTree(std::span<const EmitterBounds> emitters, Shaping shaping)
    : shaping_(std::move(shaping)), slots_(emitters.size(), LightNode::kNoSlot) {
  FERRY_ASSERT(emitters.size() < LightNode::kNoSlot / LightNode::kWidth);
  for (const EmitterBounds& emitter : emitters) intensity_ += emitter.intensity;
  FERRY_ASSERT(std::isfinite(intensity_));
  std::vector<Item> items;
  items.reserve(emitters.size());
  for (uint32_t i = 0; i < emitters.size(); ++i) {
    const EmitterBounds& emitter = emitters[i];
    if (!(emitter.intensity > 0)) continue;
    const auto share = static_cast<float>(max(kLeastShare, emitter.intensity / intensity_));
    items.push_back({{emitter.box, share}, i});
  }
  if (items.empty()) return;

  struct Pending {
    std::span<Item> items;
    uint32_t parent_slot;
    uint32_t depth;
  };
  std::vector<Pending> pending = {{items, LightNode::kNoSlot, 0}};
  for (uint32_t index = 0; index < pending.size(); ++index) {
    const auto [members, parent_slot, depth] = pending[index];
    LightNode& node = nodes_.emplace_back();
    node.parent_slot = parent_slot;
    for (uint32_t lane = 0; const Group& group : children_of(members, depth < kHeuristicDepth)) {
      const uint32_t slot = index * LightNode::kWidth + lane;
      store(enclose(group, emitters), node, lane);
      if (group.items.size() == 1) {
        if (emitters[group.items[0].emitter].is_shaped) node.shaped_lanes |= 1U << lane;
        node.child[lane++] = LightNode::kEmitter | group.items[0].emitter;
        slots_[group.items[0].emitter] = slot;
      } else {
        node.child[lane++] = static_cast<uint32_t>(pending.size());
        pending.push_back({group.items, slot, depth + 1});
      }
    }
  }
  nodes_.shrink_to_fit();
}

}  // namespace ferry
