#include "geometry/binary_tree.h"

#include <algorithm>
#include <array>

#include "base/error.h"
#include "geometry/bvh.h"

namespace ferry {
namespace {

// Below this depth every split is by count, which needs at most 28 more levels.
constexpr int kHeuristicDepth = kMaxBvhDepth - 30;
// A split is made only if it costs less than this share of leaving the node whole.
constexpr float kWorthwhile = 0.9f;

struct Bounds {
  static Bounds none() { return {_mm_set1_ps(kInfinity), _mm_set1_ps(-kInfinity)}; }

  __m128 lower;
  __m128 upper;

  void add(const Bounds& other) {
    lower = _mm_min_ps(lower, other.lower);
    upper = _mm_max_ps(upper, other.upper);
  }
  __m128 doubled_center() const { return lower + upper; }
  Box box() const { return {{lower[0], lower[1], lower[2]}, {upper[0], upper[1], upper[2]}}; }
  float half_area() const { return box().half_area(); }
};

// Where each axis of a box's centre falls among equal bins.
struct Binning {
  __m128 start;
  __m128 scale;
  int bins;

  std::array<int, 4> of(const Bounds& item) const {
    const __m128 place = (item.doubled_center() - start) * scale;
    return std::bit_cast<std::array<int, 4>>(
        _mm_cvttps_epi32(_mm_min_ps(place, _mm_set1_ps(static_cast<float>(bins - 1)))));
  }
};

struct Split {
  float cost = kInfinity;
  int axis = 0;
  int bin = 0;  // The first bin on the right of the split.
};

template <Heuristic kHeuristic>
class Builder {
 public:
  Builder(std::span<const Box> boxes, uint32_t leaf_items) : leaf_items_(leaf_items) {
    items_.reserve(boxes.size());
    tree_.order.reserve(boxes.size());
    tree_.nodes.reserve(2 * divide_up<size_t>(boxes.size(), leaf_items));
    for (const Box& box : boxes) {
      tree_.order.push_back(static_cast<uint32_t>(items_.size()));
      items_.push_back({_mm_setr_ps(box.lower.x, box.lower.y, box.lower.z, 0),
                        _mm_setr_ps(box.upper.x, box.upper.y, box.upper.z, 0)});
    }
  }

  BinaryTree run() && {
    tree_.nodes.push_back({{}, 0, static_cast<uint32_t>(items_.size()), 0});
    std::vector<std::pair<uint32_t, int>> pending = {{0, 0}};
    while (!pending.empty()) {
      const auto [index, depth] = pending.back();
      pending.pop_back();
      if (const uint32_t left = divide(index, depth)) {
        pending.emplace_back(left + 1, depth + 1);
        pending.emplace_back(left, depth + 1);
      }
    }
    return std::move(tree_);
  }

 private:
  static constexpr int kMaxBins = kHeuristic == Heuristic::kUneven ? 64 : 16;

  // Bounds a node and gives it children, unless it is a leaf.
  uint32_t divide(uint32_t index, int depth) {
    const uint32_t first = tree_.nodes[index].first_item;
    const uint32_t count = tree_.nodes[index].item_count;
    const std::span<const Bounds> items(items_.data() + first, count);
    Bounds bounds = Bounds::none();
    Bounds centers = Bounds::none();
    for (const Bounds& item : items) {
      bounds.add(item);
      centers.add({item.doubled_center(), item.doubled_center()});
    }
    tree_.nodes[index].box = bounds.box();
    if (count <= leaf_items_) return 0;

    const Binning binning = make_binning(centers, count);
    const Split split =
        depth < kHeuristicDepth ? choose_split(items, binning, bounds.half_area()) : Split{};
    const uint32_t on_left = split.cost < kInfinity
                                 ? partition(first, count, binning, split)
                                 : divide_up(count / 2, leaf_items_) * leaf_items_;
    FERRY_ASSERT(on_left > 0 && on_left < count);
    const auto left = static_cast<uint32_t>(tree_.nodes.size());
    tree_.nodes[index].left = left;
    tree_.nodes.push_back({{}, first, on_left, 0});
    tree_.nodes.push_back({{}, first + on_left, count - on_left, 0});
    return left;
  }

  static Binning make_binning(const Bounds& centers, uint32_t count) {
    Binning binning{centers.lower, _mm_setzero_ps(),
                    static_cast<int>(min<uint32_t>(kMaxBins, count))};
    for (int axis = 0; axis < 3; ++axis) {
      const float extent = centers.upper[axis] - centers.lower[axis];
      if (extent > 0x1p-100f) binning.scale[axis] = static_cast<float>(binning.bins) / extent;
    }
    return binning;
  }

  Split choose_split(std::span<const Bounds> items, const Binning& binning, float area) const {
    if constexpr (kHeuristic == Heuristic::kUneven) {
      // Among boxes that overlap much, this weight would peel off a few at a time and gain nothing.
      const auto weight = [&](uint32_t count) { return std::sqrt(leaves(count)); };
      const Split split = best_split(items, binning, weight);
      if (split.cost < kWorthwhile * area * weight(static_cast<uint32_t>(items.size())))
        return split;
    }
    return best_split(items, binning, [&](uint32_t count) { return leaves(count); });
  }

  template <typename Weight>
  static Split best_split(std::span<const Bounds> items, const Binning& binning, Weight weight) {
    // Most nodes are small and use only a few bins, so only those are cleared.
    std::array<std::array<Bounds, kMaxBins>, 3> bounds;
    std::array<std::array<uint32_t, kMaxBins>, 3> counts;
    for (int bin = 0; bin < binning.bins; ++bin) {
      for (int axis = 0; axis < 3; ++axis) {
        bounds[axis][bin] = Bounds::none();
        counts[axis][bin] = 0;
      }
    }
    for (const Bounds& item : items) {
      const std::array<int, 4> bin = binning.of(item);
      for (int axis = 0; axis < 3; ++axis) {
        bounds[axis][bin[axis]].add(item);
        ++counts[axis][bin[axis]];
      }
    }
    Split best;
    for (int axis = 0; axis < 3; ++axis) {
      std::array<float, kMaxBins> right_areas;
      Bounds right = Bounds::none();
      for (int bin = binning.bins - 1; bin > 0; --bin) {
        right.add(bounds[axis][bin]);
        right_areas[bin] = right.half_area();
      }
      Bounds left = Bounds::none();
      uint32_t on_left = 0;
      for (int bin = 1; bin < binning.bins; ++bin) {
        if (counts[axis][bin - 1] == 0) continue;
        left.add(bounds[axis][bin - 1]);
        on_left += counts[axis][bin - 1];
        const auto on_right = static_cast<uint32_t>(items.size() - on_left);
        if (on_right == 0) break;
        const float cost = left.half_area() * weight(on_left) + right_areas[bin] * weight(on_right);
        if (cost < best.cost) best = {cost, axis, bin};
      }
    }
    return best;
  }

  float leaves(uint32_t count) const { return static_cast<float>(divide_up(count, leaf_items_)); }

  uint32_t partition(uint32_t first, uint32_t count, const Binning& binning, const Split& split) {
    uint32_t boundary = first;
    for (uint32_t i = first; i < first + count; ++i) {
      const bool goes_left = binning.of(items_[i])[split.axis] < split.bin;
      std::swap(items_[i], items_[boundary]);
      std::swap(tree_.order[i], tree_.order[boundary]);
      boundary += goes_left ? 1 : 0;
    }
    return boundary - first;
  }

  uint32_t leaf_items_;
  std::vector<Bounds> items_;
  BinaryTree tree_;
};

}  // namespace

BinaryTree BinaryTree::build(std::span<const Box> boxes, uint32_t leaf_items, Heuristic heuristic) {
  FERRY_ASSERT(!boxes.empty() && boxes.size() < kMaxBvhItems);
  FERRY_ASSERT(leaf_items >= 1);
  return heuristic == Heuristic::kUneven ? Builder<Heuristic::kUneven>(boxes, leaf_items).run()
                                         : Builder<Heuristic::kPlain>(boxes, leaf_items).run();
}

}  // namespace ferry
