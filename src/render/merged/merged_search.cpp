#include "render/merged/merged_search.h"

namespace ferry {

[[gnu::flatten]] bool MergedSearch::is_accepted(const MergedPrimitive& primitive, float distance,
                                                const MergedScene& scene) {
  const bool has_rival = distance == distance_ && has_hit();
  const Whereabouts where = primitive.locate(scene);
  const Whereabouts rival = has_rival ? best_.locate(scene) : where;
  if (where.resident == nullptr || rival.resident == nullptr) {
    has_failed_ = true;
    stop();
    return false;
  }
  const Hit best = has_rival ? best_.hit(rival, distance_, true) : Hit{.distance = distance_};
  const Verdict verdict = Primitives::with(primitive.leaf->kind, [&]<typename Kind>() {
    return accept<Kind>(cast_->query(), ray_, where, primitive.place(), distance, best);
  });
  if (verdict == Verdict::kSheet) cast_->hit.kind = Hit::Kind::kSheets;
  return verdict == Verdict::kHit;
}

}  // namespace ferry
