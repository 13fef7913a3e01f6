// The part of a search that goes through trees of curves.

#include "render/cast/triangle_tests.h"
#include "scene/primitives/segment_search.h"

namespace ferry {

// Several rays take turns, so that their waits for memory overlap.
void Search::search_curves(std::span<const Arrival> arrivals) {
  struct Combing {
    Search* search;
    const OpenTree* tree;
    std::optional<SegmentSearch> segments;
  };
  constexpr size_t kAtOnce = 8;
  std::array<Combing, kAtOnce> all;
  std::array<Combing*, kAtOnce> order;  // The first `busy` are under way.
  std::ranges::transform(all, order.begin(), [](Combing& combing) { return &combing; });
  for (size_t busy = 0; busy > 0 || !arrivals.empty();) {
    for (; !arrivals.empty() && busy < kAtOnce; arrivals = arrivals.subspan(1)) {
      Search& search = *arrivals.front().search;
      const auto& tree = arrivals.front().at<TimedCurveTree>();
      if (!SegmentSearch::is_needed(tree, search.cast_->traits)) continue;
      order[busy]->search = &search;
      order[busy]->tree = &search.leaf_tree();
      order[busy++]->segments.emplace(search.leaf_tree().region->curves, tree, search.leaf_ray());
    }
    for (size_t i = 0; i < busy; ++i) order[i]->segments->screen();
    size_t kept = 0;
    for (size_t i = 0; i < busy; ++i) {
      Search& search = *order[i]->search;
      const bool is_blocked =
          order[i]->segments->meet_candidates([&](uint32_t segment, float distance) {
            return distance > 0 &&
                   search.offer<CurveSegments>(*order[i]->tree, segment, distance, false);
          });
      if (!is_blocked && order[i]->segments->descend()) std::swap(order[kept++], order[i]);
    }
    busy = kept;
  }
}

}  // namespace ferry
