#pragma once

#include "render/cache/light_cache.h"
#include "render/shade/collisions.h"
#include "render/shade/vertices.h"

// A path's *cut* is the vertex at which it ends in the light cache, and takes the light of its cell
// in place of a shadow ray and a next ray. A path of the training goes on from its first cut, and
// its pixel gets the cell, the path's weight there, and just the light that it finds beyond. A path
// of the frame that finds no cell that it may use is not cut later either: a later cell was trained
// with more bounces left, and would brighten it. See journal/light-cache.md.
namespace ferry {

class Cuts {
 public:
  Cuts(const Frame& frame, const Packet& packet) : frame_(frame), packet_(packet) {}

  // For lanes that are about to scatter. Returns those that are cut. `unlinked` is as for Vertices.
  Mask at_surfaces(Mask lanes, const SurfacePoints& point, const TexturedSurfaces& surfaces,
                   Words unlinked) const;
  // The cell's light stands for the ray that would cross the collision too.
  Mask at_collisions(const Collisions& collisions, Words unlinked) const;

  // For the training: a quarter of its paths are *probes*, which sample a light at their first
  // surface for its odds, and go no farther. Returns the lanes in which they do.
  Mask probes(Mask lanes, const SurfacePoints& point, const TexturedSurfaces& surfaces,
              Words unlinked) const;
  // For the frame: what those have taught.
  LearnedOdds odds_at(Mask lanes, const SurfacePoints& point, Words unlinked) const;

  // For the training: says of the next rays of those lanes that they are past the cut.
  void go_past(Mask lanes) const;

 private:
  // Where each lane would be cut.
  struct Site {
    CacheCell cell{0};
    int ranks = 0;  // So many are small enough for it.
  };

  Mask deep_among(Mask lanes, uint16_t PathRay::*vertices, uint32_t least) const;
  CacheCell cell_of_odds(int lane, const SurfacePoints& point, uint32_t unlinked) const;
  Site deep_site(int lane, Vec3d position, uint32_t unlinked) const;
  Site far_site(float reach, Vec3d position, CacheCell::Kind kind, Vec3f facing,
                uint32_t unlinked) const;
  Mask cut(Mask lanes, const PerLane<Site>& sites, const WideRgb& color) const;
  std::optional<LightCache::Entry> look_up(const Site& site) const;
  bool is_too_bright(int lane, const LightCache::Entry& entry) const;
  void add_light(int lane, Rgb weight, const LightCache::Entry& entry) const;

  const Frame& frame_;
  const Packet& packet_;
};

// For the training: drops the light and the shadow rays of a shaded landing before the cut.
void drop_light_before_cut(Landing& landing);

}  // namespace ferry
