#include <algorithm>

#include "base/box.h"
#include "base/error.h"
#include "shading/lights/light_tree.h"
#include "shading/lights/trial.h"

namespace ferry {
namespace {

constexpr int kBins = 12;
constexpr int kFeatures = 6;  // Emitters are told apart by position, or by heading.
// Below this many levels groups are simply halved, which bounds the time that a build can take.
constexpr uint32_t kHeuristicDepth = 16;
// The least share of the whole intensity that an emitter counts as having.
constexpr double kLeastShare = 0x1p-60;

struct Item {
  Box box;
  // The mean direction of its light: zero if it shines everywhere, and near one for a beam.
  Vec3f heading;
  float share;
  uint32_t emitter;

  float feature(int k) const { return k < 3 ? box.lower[k] + box.upper[k] : heading[k - 3]; }
};

// What the cost of a group depends on. Unlike a bounding cone, it all adds up cheaply.
struct Tally {
  Box box;
  Vec3f headings;
  float share = 0;

  static Tally of(const Item& item) { return {item.box, item.heading * item.share, item.share}; }

  void add(const Tally& other) {
    box.add(other.box);
    headings += other.headings;
    share += other.share;
  }

  // Brightness times size times solid angle. Light that fills a cone evenly has a mean direction
  // whose length is one less the cone's share of the sphere.
  double cost() const {
    const double unfocused = max(share - length(to_double(headings)), share * 0x1p-10);
    if (kTrialCost == 1) return unfocused * box.half_area();
    if (kTrialCost == 2) return unfocused * length(to_double(box.extent()));
    if (kTrialCost == 3) return share * length_squared(to_double(box.extent()));
    return unfocused * length_squared(to_double(box.extent()));
  }
};

struct Group {
  explicit Group(std::span<Item> members) : items(members) {
    for (const Item& item : items) tally.add(Tally::of(item));
  }

  std::span<Item> items;
  Tally tally;
};

// A cut between two bins of one feature.
struct Split {
  int feature = 0;
  float start = 0;
  float scale = 0;
  int first_right_bin = 0;
  double cost = std::numeric_limits<double>::infinity();

  int bin(const Item& item) const {
    return min(kBins - 1, static_cast<int>((item.feature(feature) - start) * scale));
  }
};

Split best_split(std::span<const Item> items, int feature) {
  float least = kInfinity;
  float most = -kInfinity;
  for (const Item& item : items) {
    least = min(least, item.feature(feature));
    most = max(most, item.feature(feature));
  }
  if (!(most - least > 0x1p-100f)) return {};

  Split split{feature, least, kBins / (most - least)};
  std::array<Tally, kBins> bins;
  for (const Item& item : items) bins[split.bin(item)].add(Tally::of(item));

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
  for (int feature = 0; by_cost && feature < kTrialFeatures; ++feature) {
    if (const Split split = best_split(items, feature); split.cost < best.cost) best = split;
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

Vec3f heading_of(const EmitterBounds& emitter) {
  const double cos_limit = cos_of_sum(emitter.cos_spread, emitter.cos_fade);
  return emitter.axis * static_cast<float>((2 + emitter.cos_spread + cos_limit) / 4);
}

EmitterBounds enclose(const Group& group, std::span<const EmitterBounds> emitters) {
  double share = group.tally.share;
  const Vec3d axis = normalize_or(to_double(group.tally.headings), {0, 0, 1});
  double cos_spread = 1;
  float cos_fade = 1;
  for (const Item& item : group.items) {
    const EmitterBounds& emitter = emitters[item.emitter];
    const double cos_apart = dot(axis, normalize(to_double(emitter.axis)));
    cos_spread = min(cos_spread, cos_of_sum(cos_apart, emitter.cos_spread));
    cos_fade = min(cos_fade, emitter.cos_fade);
  }
  if (kTrialMean != 0 && group.items.size() > 1) {
    double flux = 0;
    for (const Item& item : group.items) flux += item.share * (1 - length(item.heading));
    share = min(share, flux / max(1e-3, (2 - cos_spread - cos_of_sum(cos_spread, cos_fade)) / 4));
  }
  return {group.tally.box, to_float(axis), static_cast<float>(cos_spread), cos_fade, share};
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

LightTree::LightTree(std::span<const EmitterBounds> emitters)
    : slots_(emitters.size(), LightNode::kNoSlot) {
  FERRY_ASSERT(emitters.size() < LightNode::kNoSlot / LightNode::kWidth);
  for (const EmitterBounds& emitter : emitters) intensity_ += emitter.intensity;
  FERRY_ASSERT(std::isfinite(intensity_));
  std::vector<Item> items;
  items.reserve(emitters.size());
  for (uint32_t i = 0; i < emitters.size(); ++i) {
    const EmitterBounds& emitter = emitters[i];
    if (!(emitter.intensity > 0)) continue;
    const auto share = static_cast<float>(max(kLeastShare, emitter.intensity / intensity_));
    items.push_back({emitter.box, heading_of(emitter), share, i});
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
