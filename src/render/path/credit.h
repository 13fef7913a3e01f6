#pragma once

#include "render/media.h"
#include "render/path/path.h"

namespace ferry {

// Credit tells a home when all of a path's rays have ended: see docs/protocol.md. A path starts
// with one credit for every ray that it could cast, and one to take its first hit home if that is a
// pane. A shadow ray holds one.
class Credit {
 public:
  // Each bounce casts a shadow ray and a next ray, which may fork. A medium that scatters casts a
  // second shadow ray.
  explicit Credit(const Shot& shot)
      : bounces_(shot.bounces),
        forks_(std::ranges::any_of(shot.objects, parts_sight_from_shadow) ? 1 : 0),
        per_bounce_(2 + forks_ + (Media::scatter_in(shot) ? 1 : 0)) {}

  // What a path still holds once it has used so many bounces.
  uint32_t at_depth(uint32_t depth) const {
    return 1 + per_bounce_ * (bounces_ - min(depth, bounces_));
  }
  uint32_t from_camera() const { return at_depth(0) + 1; }

  // A ray that only crosses a pane hands its credit on, and some rays do nothing else.
  uint32_t of(const PathRay& path) const {
    if (path.role != PathRay::Role::kPath) return 1;
    if (path.bounce == 0) return from_camera();
    return at_depth(path.depth()) + (path.may_fork() ? forks_ : 0);
  }

 private:
  uint32_t bounces_;
  uint32_t forks_;
  uint32_t per_bounce_;
};

// For a path that has scattered so often, and done nothing else.
inline uint32_t path_credit(uint32_t bounce, const Shot& shot) {
  return bounce == 0 ? Credit(shot).from_camera() : Credit(shot).at_depth(bounce);
}

}  // namespace ferry
