#pragma once

#include "render/cast/triangle_tests.h"

namespace ferry {

// Takes some searches, each at a leaf of a tree of curves, through the test of its segments. The
// caster does other work between the two stages, while the first one's prefetches arrive.
class CurveTests {
 public:
  // Keeps the leaves of which some segment passes.
  void screen(std::span<const Arrival> leaves) {
    count_ = 0;
    for (const Arrival& leaf : leaves) {
      Search& search = *leaf.search;
      const uint32_t passed = search.curve_ray().screen(search.curve_points(), segments_of(leaf),
                                                        search.stack().limit());
      kept_[count_] = {leaf, passed};
      count_ += passed != 0 ? 1 : 0;
    }
    for (const auto& [leaf, passed] : std::span(kept_).first(count_))
      leaf.search->fetch_run((&leaf.at<SegmentRef>())[std::countr_zero(passed)]);
  }
  // Offers each search what it meets.
  void meet() const {
    for (const auto& [leaf, passed] : std::span(kept_).first(count_))
      leaf.search->meet_segments(&leaf.at<SegmentRef>(), passed);
  }

  static std::span<const SegmentRef> segments_of(const Arrival& leaf) {
    return {&leaf.at<SegmentRef>(), leaf.search->stack().last().link.count()};
  }

 private:
  struct Kept {
    Arrival leaf;
    uint32_t passed;
  };

  size_t count_ = 0;
  std::array<Kept, kRaysAtOnce> kept_;
};

}  // namespace ferry
