#pragma once

#include "base/sections.h"
#include "geometry/curves/curve_tree.h"

namespace ferry {

// A stretch of one curve over some of its keys. Its points lie key after key. Where the curve goes
// on, its first or last point is only there as a neighbour.
struct CurveRun {
  static constexpr uint32_t kMostPoints = SegmentRef::kMostStride;

  uint32_t size() const { return uint32_t{point_count} * key_count; }
  // Its words are a ribbon's direction across at each of its points, as Octahedral<16>, and then
  // its two sets of texture coordinates. `first_uv_word(2)` is their end.
  size_t first_uv_word(int set) const {
    return size_t{first_word} + (form == CurveForm::kRibbon ? size() : 0) +
           size_t{2} * ((set > 0 ? uv_counts[0] : 0) + (set > 1 ? uv_counts[1] : 0));
  }

  uint32_t first_point;
  uint32_t first_word;
  uint32_t surface;
  uint32_t index;  // That of the segment at its first point. The others count on from it.
  uint8_t point_count;
  uint8_t key_count;
  uint8_t first_key;
  uint8_t spans;  // Of time, between all the curve's keys. It is zero if the curve stands still.
  CurveForm form;
  uint8_t v_runs_across;             // As in Strands.
  std::array<uint8_t, 2> uv_counts;  // None, one for all of a key's points, or one for each.
};

// How fast a segment turns about its own axis, which its points cannot show, as a half float. It is
// in radians for each span of time, and it changes nothing but motion vectors.
using CurveRoll = uint16_t;
CurveRoll curve_roll_of(double radians);

// The segments that have one number of keys, during one span between those.
struct TimedCurveTree {
  CurveTree tree;
  uint16_t spans;
  uint16_t span;
};

template <template <typename> typename Array>
struct CurveArrays {
  static constexpr uint32_t kPointsInBlock = 16;

  // It leaves out `rolls`, which a region stores after all its older sections.
  static void for_each_section(auto& arrays, auto visit) {
    visit(arrays.runs);
    visit(arrays.run_of_block);
    visit(arrays.points);
    visit(arrays.words);
    visit(arrays.segments);
    visit(arrays.nodes);
    visit(arrays.trees);
    visit(arrays.top_nodes);
  }

  Array<CurveRun> runs;
  Array<uint32_t> run_of_block;  // That which has the block's first point.
  Array<CurvePoint> points;
  Array<uint32_t> words;
  Array<SegmentRef> segments;  // In the order of the leaves.
  Array<CurveNode> nodes;
  Array<TimedCurveTree> trees;
  Array<BvhNode> top_nodes;  // Their items are the trees.
  // For each point, the roll of the segment that starts there. It is empty if no segment rolls.
  Array<CurveRoll> rolls;
};

using CurveView = CurveArrays<ViewedArray>;

// One segment during one span of time. It is known by the number of its first point.
class StoredSegment {
 public:
  StoredSegment(const CurveView& curves, uint32_t point)
      : curves_(curves),
        run_(&curves.runs[curves.run_of_block[point / CurveView::kPointsInBlock]]) {
    while (point - run_->first_point >= run_->size()) ++run_;
    offset_ = point - run_->first_point;
  }

  // The rest may be asked only if this is true, as it is for each of `segments`.
  bool exists() const {
    return place() + 1 < run_->point_count && offset_ + stride() < run_->size();
  }

  const CurveRun& run() const { return *run_; }
  uint32_t place() const { return offset_ % run_->point_count; }
  uint32_t span() const { return run_->first_key + offset_ / run_->point_count; }
  uint32_t stride() const { return run_->spans == 0 ? 0 : run_->point_count; }
  bool has_before() const { return place() > 0; }
  bool has_after() const { return place() + 2 < run_->point_count; }

  // `key` and `end` are 0 or 1. `which` is as in CurveSegment.
  const CurvePoint& point(uint32_t key, uint32_t which) const {
    return curves_.points[run_->first_point + offset_ + key * stride() + which - 1];
  }
  uint32_t across(uint32_t key, uint32_t end) const {
    return curves_.words[run_->first_word + offset_ + key * stride() + end];
  }
  Vec2f uv(int set, uint32_t end) const;
  CurveRoll roll() const {
    return curves_.rolls.empty() ? 0 : curves_.rolls[run_->first_point + offset_];
  }

  // `time` is from zero to one, within its span.
  CurveSegment at(float time) const;
  // For each span of time. `place` is on its surface then, and `along` its axis from zero to one.
  Vec3d velocity(Vec3d place, double along, float time) const;

 private:
  const CurveView& curves_;
  const CurveRun* run_;
  uint32_t offset_;
};

// Throws BadInput unless every index in them is in range.
void check_curves(const CurveView& curves, size_t surface_count, const SectionReader& reader);

}  // namespace ferry
