#pragma once

#include "render/path/scatter.h"
#include "render/shade/texturing.h"

namespace ferry {

inline bool is_collision(const Hit& hit) {
  return hit.is_primitive() && hit.primitive_kind == Primitives::kNumber<Bricks>;
}

// A ray that has come to its end in the scene, on a primitive or in the sky. LightMeeting finds
// out whether one of the shot's lights was in the way.
struct RayEnd {
  RayEnd(const PathRay& landed, const Hit& nearest) : path(&landed), hit(nearest) {}

  const PathRay* path;
  Hit hit;
  std::optional<AreaLightHit> lying_light;  // One that is not opaque, and lies on that primitive.
};

// The end of a ray, while it is shaded. It is a dozen times as large, so a Shader has only a few.
struct Landing : RayEnd {
  Landing(const RayEnd& end, uint32_t its_place) : RayEnd(end), place(its_place) {}

  uint32_t place;  // Among the ends that the Shader was given.
  // What came of it. If a texture page was lacking, `reads` has all the lookups that were tried
  // instead: shade it again when their pages have come.
  Scatter scatter;
  std::vector<TexelRead> reads;
  std::pair<uint32_t, uint32_t> kept;  // The start and the size of its bytes in KeptSurfaces.

  // Begins the path's next ray, in the place of any other. The caller says how it was scattered.
  PathRay& scatter_on(VertexKind kind = VertexKind::kSurface) {
    PathRay& next = scatter.next.emplace();
    next.key = path->key;
    next.bounce = path->bounce + 1;
    next.panes = path->panes;
    next.charged_panes = path->charged_panes;
    next.walks = path->walks + (kind == VertexKind::kWalk ? 1 : 0);
    next.fibres = path->fibres + (kind == VertexKind::kFibre ? 1 : 0);
    next.collisions = path->collisions + (kind == VertexKind::kCollision ? 1 : 0);
    next.crossings = path->crossings;
    next.is_past_cut = path->is_past_cut || scatter.passes_cut;
    return next;
  }

  bool lacks_page() const { return !reads.empty(); }
};

// What shading needs from its tracer.
class ShadingSource : public TexelSource {
 public:
  // It must stay valid until the next `release_geometry`, which comes every few hits.
  virtual SiteGeometry geometry_of(const Hit& hit) = 0;
  virtual void release_geometry() = 0;
};

}  // namespace ferry
