#pragma once

#include "base/kinds.h"
#include "scene/primitives/bricks.h"
#include "scene/primitives/curve_segments.h"
#include "scene/primitives/leaf_ray.h"
#include "scene/primitives/moving_triangles.h"
#include "scene/primitives/triangles.h"

namespace ferry {

// The kinds of leaf. A region has a tree for each, and traversal knows nothing else about them.
// CONTRIBUTING.md shows how to add one. Hits travel with their numbers.
using Primitives = KindList<Triangles, CurveSegments, MovingTriangles, Bricks>;

// Traversal has loops of its own for plain triangles, curves and bricks. Every other kind searches
// its own leaves:
//
//   static bool search_leaf(const Region&, uint32_t first, uint32_t count, const LeafRay&,
//                           auto offer);
//
// That calls `offer(primitive, distance)` for each primitive that the ray hits, in any order, with
// a distance that is clamped into the primitive's own box. If `offer` returns true the ray is
// blocked, and the search returns true at once. A leaf may be searched twice, and hits come from
// different leaves in any order. Such a kind also has the `Record`, `nodes`, `records`,
// `fetch_surface`, `uv`, `owns` and `hash` of Triangles. Its `records` are a span, and the caster
// prefetches a leaf's with their `fetch_surface` before it is searched.
template <typename Kind>
inline constexpr bool kSearchesItself =
    !std::is_same_v<Kind, Triangles> && !std::is_same_v<Kind, CurveSegments> &&
    !std::is_same_v<Kind, Bricks>;

}  // namespace ferry
