// The part of a search that goes through trees of curves.

#include "render/cast/search.h"

namespace ferry {
namespace {

// A walk meets only the curves that may bound it, so skin pays nothing for the roots of its hair.
bool may_meet_any(const Region& region, const RayTraits& traits) {
  return traits.walking == Walking::kNo ||
         region.curve_looks().any_has_subsurface(*traits.overrides);
}

// A strip encloses nothing. A flat one has no place but for the ray that it faces.
bool may_meet(const Region& region, uint32_t segment, const RayTraits& traits) {
  if (traits.walking == Walking::kNo) [[likely]]
    return true;
  const CurveRun& run = StoredSegment(region.curves, segment).run();
  return (run.form == CurveForm::kRound ||
          (run.form == CurveForm::kRibbon && traits.walking == Walking::kAlone)) &&
         CurveLook::of(region, region.surfaces[run.surface].material)
             .has_subsurface(*traits.overrides);
}

}  // namespace

// A ray is in one such tree at a time, since all that the tree pushes is popped before anything
// else.
[[gnu::flatten]] void Search::enter_curves(const TimedCurveTree& timed) {
  const OpenTree& lister = leaf_tree();
  const RayTraits& traits = cast_->traits;
  const KeyPair keys = KeyPair::at(traits.time, timed.spans + 1);
  if (keys.from != timed.span || !may_meet_any(*lister.region, traits) ||
      !curve_ray_.aim(timed.tree, ray().ray, keys.weight))
    return;
  const CurveView& curves = lister.region->curves;
  curve_points_ = curves.points.data();
  OpenTree& tree = scene_->trees[curve_tree_];
  tree = lister;
  tree.records = {OpenTree::Records::of(curves.nodes.data(), Step::kCurveNode),
                  OpenTree::Records::of(curves.segments.data(), Step::kSegmentRefs,
                                        kMaxLeafItems * sizeof(SegmentRef))};
  stack_.push({BvhLink::to(timed.tree.root, 0), curve_tree_});
}

void Search::fetch_run(SegmentRef segment) const {
  const CurveView& curves = scene_->trees[curve_tree_].region->curves;
  prefetch(&curves.run_of_block[segment.point() / CurveView::kPointsInBlock]);
  // That will name about this run, if the curves are alike.
  prefetch_all<2 * sizeof(CurveRun)>(
      &curves.runs[segment.point() * curves.runs.size() / curves.points.size()]);
}

void Search::meet_segments(const SegmentRef* leaf, uint32_t lanes) {
  const OpenTree& tree = scene_->trees[curve_tree_];
  for (const int lane : Bits(lanes)) {
    const uint32_t segment = leaf[lane].point();
    const std::optional<CurveHit> hit =
        meet(StoredSegment(tree.region->curves, segment).at(curve_ray_.time()), ray().ray,
             cast_->traits.leaves_fibre);
    if (!hit) continue;
    const float distance = to_float(hit->distance);
    if (distance > 0 && distance <= stack_.limit() &&
        may_meet(*tree.region, segment, cast_->traits) &&
        offer<CurveSegments>(tree, segment, distance, false))
      return;
  }
}

}  // namespace ferry
