#include "scene/primitives/curve_arrays.h"

#include "base/math/packing.h"

namespace ferry {

Vec2f StoredSegment::uv(int set, uint32_t end) const {
  const uint32_t count = run_->uv_counts[set];
  if (count == 0) return {};
  const size_t word = run_->first_uv_word(set) + size_t{2} * min(place() + end, count - 1);
  return {float_of_bits(curves_.words[word]), float_of_bits(curves_.words[word + 1])};
}

CurveSegment StoredSegment::at(float time) const {
  CurveSegment segment{run_->form, has_before(), has_after()};
  const std::array<uint32_t, 4> sources = {segment.has_before ? 0U : 1U, 1, 2,
                                           segment.has_after ? 3U : 2U};
#pragma GCC unroll 4
  for (int which = 0; which < 4; ++which) {
    const auto at_key = [&](uint32_t key) {
      return _mm256_cvtps_pd(_mm_loadu_ps(&point(key, sources[which]).position.x));
    };
    const Double4 now = at_key(0) + (at_key(1) - at_key(0)) * double{time};
    segment.points[which] = {now[0], now[1], now[2]};
    segment.radii[which] = now[3];
  }
  if (segment.form != CurveForm::kRibbon) return segment;
  for (const uint32_t end : {0, 1}) {
    segment.across[end] = mix(to_double(Octahedral<16>::decode(across(0, end))),
                              to_double(Octahedral<16>::decode(across(1, end))), double{time});
  }
  return segment;
}

void check_curves(const CurveView& curves, size_t surface_count, const SectionReader& reader) {
  size_t points = 0;
  size_t blocks = 0;
  for (size_t number = 0; number < curves.runs.size(); ++number) {
    const CurveRun& run = curves.runs[number];
    reader.require(run.first_point == points && run.size() > 0 &&
                       run.first_uv_word(2) <= curves.words.size() && run.surface < surface_count &&
                       run.form <= CurveForm::kRibbon,
                   "a curve refers to something that is not there");
    for (points += run.size(); blocks * CurveView::kPointsInBlock < points; ++blocks) {
      reader.require(blocks < curves.run_of_block.size() && curves.run_of_block[blocks] == number,
                     "its curves are wrongly listed");
    }
  }
  reader.require(points == curves.points.size() && points <= SegmentRef::kMostPoints,
                 "its curves and their points differ in number");
  for (const SegmentRef ref : curves.segments) {
    reader.require(ref.point() < points, "a curve's segment is not there");
    const StoredSegment segment(curves, ref.point());
    reader.require(segment.exists() && segment.stride() == ref.stride(),
                   "a curve's segment is not there");
  }
  reader.require(is_sound_curve_tree(curves.nodes, curves.segments.size()) &&
                     is_sound_bvh(curves.top_nodes, curves.trees.size()),
                 "a tree leads outside it");
  for (const TimedCurveTree& timed : curves.trees)
    reader.require(timed.tree.root < curves.nodes.size(), "a tree leads outside it");
}

}  // namespace ferry
