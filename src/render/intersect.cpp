#include "render/intersect.h"

#include "render/site_search.h"

namespace ferry {

Hit with_shot_lights(const Frame& frame, const Ray& ray, const Hit& hit) {
  const std::optional<AreaLightHit> light = frame.lights.intersect(ray, hit.distance);
  if (!light) return hit;
  return {light->emitter, light->distance, Hit::kShotLight};
}

void intersect(const SiteGeometry& geometry, const TriangleRay& ray, Hit& hit) {
  SiteSearch search;
  search.start(geometry, ray, Goal::kClosestHit, hit);
  for (;;) {
    search.advance();
    if (search.is_at_node()) {
      search.open_node();
    } else if (search.is_at_leaf()) {
      for (const int lane : Bits(search.test_edges())) {
        SiteSearch::Candidate candidate;
        if (search.test_box(lane, candidate) && search.test_plane(candidate))
          search.offer(candidate);
      }
    } else if (search.turn()) {
      return;
    }
  }
}

}  // namespace ferry
