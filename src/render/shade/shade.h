#pragma once

#include "render/path/scatter.h"
#include "render/shade/texturing.h"
#include "render/shade/twin_emitters.h"

// The stages that start a path and carry it on. Each is a pure function of the frame and the ray.
namespace ferry {

PathRay start_path(const Frame& frame, RayKey key);

// A ray that has come to its end in the scene, on a triangle or in the sky. Shading finds out
// whether one of the shot's lights was in the way.
struct Landing {
  Landing(const PathRay& landed, const Hit& nearest) : path(&landed), hit(nearest) {}

  const PathRay* path;
  Hit hit;
  std::optional<AreaLightHit> lying_light;  // One that is not opaque, and lies on that triangle.
  // What came of it. If a texture page was lacking, `reads` has all the lookups that were tried
  // instead: shade it again when their pages have come.
  Scatter scatter;
  std::vector<TexelRead> reads;

  // Begins the path's next ray, in the place of any other. The caller says how it was scattered.
  PathRay& scatter_on() {
    PathRay& next = scatter.next.emplace();
    next.key = path->key;
    next.bounce = path->bounce + 1;
    next.panes = path->panes;
    next.charged_panes = path->charged_panes;
    return next;
  }

  bool lacks_page() const { return !reads.empty(); }
};

struct Packet;

// What shading needs from its tracer.
class ShadingSource : public TexelSource {
 public:
  // It must stay valid until the next `release_geometry`, which comes every few hits.
  virtual SiteGeometry geometry_of(const Hit& hit) = 0;
  virtual void release_geometry() = 0;
};

// Shades eight landings of a kind at once, so it is best given hundreds. What comes of each does
// not depend on the others. Each thread has its own.
class Shader {
 public:
  Shader(const Frame& frame, ShadingSource& source)
      : frame_(frame), source_(source), texturing_(*frame.scene, source) {}

  void shade(std::span<Landing> landings);

 private:
  enum Kind : uint8_t { kSky, kShotLight, kTriangle, kInstanced, kRetraced, kKindCount };

  // An emitter that lies where a lane's ray has landed.
  struct Twin {
    int lane;
    Emission emission;
    LightGroup group = 0;
  };

  Hit first_met(const PathRay& path, const Hit& in_scene) const;
  Kind classify(Landing& landing) const;
  template <typename Shade>
  void through_media(Packet& packet, Shade shade_landings);
  void shade_sky(const Packet& packet);
  void shade_shot_lights(Packet& packet);
  bool find_twins(const Packet& packet, int lane, LandingPlace& place);
  Mask find_twins(const Packet& packet, const PerLane<HitTriangle>& triangles,
                  SurfacePoints& points);
  void find_twin_lights(const Packet& packet, int lane, const AreaLightHit& first);
  Floats take_lying_lights(const Packet& packet, const SurfacePoints& points);
  template <typename Shade>
  void with_triangles(std::span<Landing* const> batch, Shade shade_packet);
  Mask apply_materials(const Packet& packet, const Surfaces& surfaces);
  void finish_extras(const Packet& packet, const Surfaces& surfaces,
                     PerLane<SurfaceExtras>& extras);
  void dim_shadows(const Packet& packet, const PerLane<HitTriangle>& triangles);
  void shade_triangles(Packet& packet, const PerLane<HitTriangle>& triangles);
  void scatter(const Packet& packet, Mask lacking, const SurfacePoints& point,
               const Emissions& emission, const PerLane<NameKey>& objects);
  Floats cross_last_panes(const Packet& packet, Mask lanes, Mask glowing,
                          const SurfacePoints& point) const;
  void add_emission(const Packet& packet, int lane, Rgb light, LightGroup group) const;
  LightGroup group_of(const Hit& hit) const;

  const Frame& frame_;
  ShadingSource& source_;
  Texturing texturing_;
  TexturedSurfaces surfaces_;
  std::vector<Twin> twins_;  // Of a packet's lanes.
  std::array<std::vector<Landing*>, kKindCount> by_kind_;
};

}  // namespace ferry
