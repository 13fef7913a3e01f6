#pragma once

#include "render/media.h"
#include "render/path/path.h"

namespace ferry {

// Rays hold credit, and take it home, in *parts*. This many make one credit.
inline constexpr uint32_t kWholeCredit = 1 << 16;

// Credit tells a home when all of a path's rays have ended: see docs/protocol.md. A path starts
// with one credit for every ray that it could cast from surfaces, and one to take its first hit
// home if that is a pane. It gets none for minor vertices, and pays for those in parts of the last
// credit that it holds. A camera ray that may be caught (caught.h) also holds the credit of two
// more paths. What a ray holds follows from its state.
class Credit {
 public:
  // Each bounce casts a shadow ray and a next ray, which may fork. A medium that scatters casts a
  // second shadow ray.
  explicit Credit(const Shot& shot)
      : bounces_(shot.bounces),
        forks_(std::ranges::any_of(shot.objects, parts_sight_from_shadow) ? 1 : 0),
        per_bounce_(2 + forks_ + (Media::scatter_in(shot) ? 1 : 0)),
        paths_(shot.catches_shadows() ? 3 : 1) {}

  // The whole credits that a path still holds once it has used so many bounces.
  uint32_t at_depth(uint32_t depth) const {
    return 1 + per_bounce_ * (bounces_ - min(depth, bounces_));
  }
  uint32_t from_camera(Caught caught = Caught::kNo) const {
    return (at_depth(0) + 1) * (caught == Caught::kNo ? paths_ : 1);
  }

  // A ray that only crosses a pane hands its credit on, and some rays do nothing else.
  uint32_t parts_of(const PathRay& path) const {
    if (path.role == PathRay::Role::kRetrace) return parts_of(path.retrace.label);
    const uint32_t minor = path.minor_vertices();
    const uint32_t of_a_fork = minor > 0 ? 1 : kWholeCredit;
    if (path.role == PathRay::Role::kDirect) return of_a_fork;
    const uint32_t spent = (minor + path.crossings) * kPartsPerMinorVertex;
    if (path.bounce == 0) return from_camera(path.caught) * kWholeCredit - spent;
    return at_depth(path.depth()) * kWholeCredit - spent +
           (path.may_fork() ? forks_ * of_a_fork : 0);
  }
  // Of a shadow ray.
  static uint32_t parts_of(const LightLabel& label) {
    return label.has_small_credit ? 1 : kWholeCredit;
  }

 private:
  // For two shadow rays, the vertex's own light, and a fork.
  static constexpr uint32_t kPartsPerMinorVertex = 4;
  // A last ray can still sample a light.
  static_assert((kMostMinorVertices + kMostCrossings + 1) * kPartsPerMinorVertex <= kWholeCredit);

  uint32_t bounces_;
  uint32_t forks_;
  uint32_t per_bounce_;
  uint32_t paths_;  // The most that one sample has.
};

// The whole credits of a path that has scattered at so many surfaces, and done nothing else.
inline uint32_t path_credit(uint32_t bounce, const Shot& shot) {
  return bounce == 0 ? Credit(shot).from_camera() : Credit(shot).at_depth(bounce);
}

}  // namespace ferry
