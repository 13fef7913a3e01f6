#include "render/merged/merged_search.h"

namespace ferry {

// Whether a triangle that is tied with the hit so far, or that a ray may pass, becomes the hit.
bool MergedSearch::passes_close_look(const MergedTriangle& triangle, bool is_tied,
                                     const MergedTree& tree, RegionFinder& regions) {
  if (is_tied && (goal_ == Goal::kAnyHit || !has_hit())) return false;
  const MergedTriangle::Location location = triangle.locate(tree, regions);
  const MergedTriangle::Location rival = is_tied ? best_.locate(tree, regions) : location;
  if (location.resident == nullptr || rival.resident == nullptr) {
    has_failed_ = true;
    stop();
    return false;
  }
  if (cast_->filter != nullptr && cast_->filter->ignores(location.object())) return false;
  const TriangleId id = location.id();
  if (is_tied && (id > rival.id() || (id == rival.id() && location.shape() >= rival.shape())))
    return false;
  const RegionSurface& surface = location.geometry->surfaces[location.triangle().surface];
  if (surface.cut_out != RegionSurface::kOpaque &&
      is_cut_out(*location.resident, *location.geometry, location.triangle(), id, cast_->ray, ray_,
                 cast_->salt)) {
    return false;
  }
  if (goal_ == Goal::kAnyHit && is_sheet(*location.geometry, surface, cast_->filter)) {
    cast_->hit.site = Hit::kSheets;
    return false;
  }
  return true;
}

}  // namespace ferry
