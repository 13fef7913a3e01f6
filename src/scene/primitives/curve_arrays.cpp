#include "scene/primitives/curve_arrays.h"

#include "base/math/packing.h"
#include "geometry/motion.h"

namespace ferry {

CurveRoll curve_roll_of(double radians) {
  constexpr double kLargestHalf = 65504;
  if (!(abs(radians) > 0)) return 0;
  return _cvtss_sh(to_float(clamp(radians, -kLargestHalf, kLargestHalf)),
                   _MM_FROUND_TO_NEAREST_INT);
}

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

// The cross-section goes with the axis, tilts with it, rolls about it, and grows.
Vec3d StoredSegment::velocity(Vec3d place, double along, float time) const {
  const CurveSegment early = at(0);
  const CurveSegment now = at(time);
  const CurveSegment late = at(1);
  const auto center = [&](const CurveSegment& then) {
    return blend(then.points[1], then.points[2], along);
  };
  const auto radius = [&](const CurveSegment& then) {
    return blend(then.radii[1], then.radii[2], along);
  };
  const auto axis = [](const CurveSegment& then) { return then.points[2] - then.points[1]; };
  const Vec3d of_axis = center(late) - center(early);
  const double size = length(axis(now));
  if (!(size > 0 && radius(now) > 0)) return of_axis;
  const Vec3d tangent = axis(now) / size;
  const Vec3d spin =
      cross(tangent, axis(late) - axis(early)) / size + tangent * double{_cvtsh_ss(roll())};
  const Vec3d offset = place - center(now);
  return of_axis + cross(spin, offset) + offset * ((radius(late) - radius(early)) / radius(now));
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
  reader.require(curves.rolls.empty() || curves.rolls.size() == points,
                 "its curves and their points differ in number");
  for (const CurveRoll roll : curves.rolls)
    reader.require(std::isfinite(_cvtsh_ss(roll)), "a curve rolls at no finite pace");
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
