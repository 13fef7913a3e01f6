#pragma once

#include "render/shade/packet.h"
#include "shading/media/subsurface.h"

// Subsurface scattering, by a random walk. Each step is a short ray like any other, so it can be
// forwarded, and nothing depends on where the regions were cut. A walk samples no light until it
// comes out, where the path bounces as from a white diffuse surface (shade_walks.cpp).
//
// Its *boundaries* are the surfaces of the body that it entered, and all others that have
// subsurface. It counts those that it goes into and out of, so overlapping parts are one solid.
//
// A mesh may be open. A walk that rises past the plane in which it began, with no boundary ahead,
// has gone round an edge. It comes out where it went in, so its light is neither lost nor leaked.
namespace ferry {

// Where eight paths go under their surfaces.
struct WalkStarts {
  const SurfacePoints& point;
  const PerLane<SurfaceExtras>& extras;
  const Surfaces& surfaces;
};

// The walks that some of a packet's paths are on.
class Walks {
 public:
  // For lanes whose next ray has been made, and goes under the surface.
  static void begin(const Frame& frame, const Packet& packet, Mask lanes, const WalkStarts& starts);

  // The rays of `paths` are on walks. What comes of them goes to `landings`.
  Walks(const Frame& frame, const PerLane<Landing*>& landings,
        const PerLane<const PathRay*>& paths);

  Floats length() const { return length_; }
  // Of a walk that has come so far along its ray.
  WideRgb weight_at(Floats distance, Mask collides) const;
  // Casts the next steps, from these rays. Those that do not turn keep their direction.
  void step_on(Mask lanes, const WideRay& from, const WideRgb& weight, Mask turns) const;
  // The rays from their collisions on.
  WideRay at_collisions() const;
  // Sends walks back out at their starts.
  void turn_back(Mask lanes, const WideRgb& weight) const;
  // How far each ray goes until it rises past the plane of its walk's start.
  Floats distance_to_plane() const;

 private:
  template <typename Member>
  auto each(Member WalkState::*member) const {
    return gather([&](int lane) { return paths_[lane]->walk.*member; });
  }
  Floats height_of(const WideRay& ray) const;

  const Frame& frame_;
  const PerLane<Landing*>& landings_;
  const PerLane<const PathRay*>& paths_;
  WideRay ray_;
  WideRay way_out_;  // From the start.
  SubsurfaceMedium medium_;
  Words step_;
  Floats length_;
};

}  // namespace ferry
