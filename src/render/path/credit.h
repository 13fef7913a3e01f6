#pragma once

#include "render/media.h"
#include "render/path/path.h"

// Credit tells a home when all of a path's rays have ended: see docs/protocol.md.
namespace ferry {

// Each bounce casts a shadow ray and a next ray, and in a medium that scatters a second shadow ray.
inline uint32_t credit_at_depth(uint32_t depth, const Shot& shot) {
  return 1 + (Media::scatter_in(shot) ? 3 : 2) * (shot.bounces - min(depth, shot.bounces));
}

// A path starts with one credit for every ray that it could cast, and one to take its first hit
// home if that is a pane. This returns the credit that it still holds at a given bounce. A shadow
// ray holds one.
inline uint32_t path_credit(uint32_t bounce, const Shot& shot) {
  return credit_at_depth(bounce, shot) + (bounce == 0 ? 1 : 0);
}

// A ray that only crosses a pane hands its credit on, and a retraced shadow ray does nothing else.
inline uint32_t path_credit(const PathRay& path, const Shot& shot) {
  if (path.role == PathRay::Role::kRetrace) return 1;
  return path.bounce == 0 ? path_credit(0, shot) : credit_at_depth(path.depth(), shot);
}

}  // namespace ferry
