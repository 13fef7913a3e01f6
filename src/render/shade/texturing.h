#pragma once

#include "render/shade/footprint.h"

namespace ferry {

// One bilinear lookup.
struct TexelRead {
  uint32_t asset = 0;  // An index into the scene's assets.
  TexelQuad quad;
  std::optional<Texels> texels;  // Empty until its page has been available.
};

// Fills in the reads whose pages are in the cache. They wait for memory together.
void read_cached(const PageCache& pages, const SceneIndex& scene, std::span<TexelRead> reads);

// Where a path's texels come from. Each thread has its own.
class TexelSource {
 public:
  virtual ~TexelSource() = default;

  // Fills in the reads whose pages are available. Another MIP level is never substituted for the
  // rest.
  virtual void read(std::span<TexelRead> reads) = 0;
  // These are the lookups of a hit that lacks a page. A source that has no room for them all may
  // leave just one, which lacks its page.
  virtual void make_room_for(std::vector<TexelRead>& /*reads*/) {}
};

// What `nest_solids` has found out about those of eight surfaces that are solid glass.
struct SolidSurfaces {
  PerLane<Solid> inside{};  // It is the air for any other surface.
  Floats outer_iors = 1;
  Mask outranked;
};

// Eight surfaces after their textures.
struct TexturedSurfaces {
  PerLane<SurfaceParameters> parameters;
  WideVec3 normal;  // For shading; outside.
  Floats bulge;     // As in Surfaces.
  SolidSurfaces solids;
  Mask bumped;           // A bump map or a normal map has changed `normal`.
  Mask smoothly_coated;  // The coat has `coat_normal`, where it would have had `normal`.
  WideVec3 coat_normal;
  Mask panes;  // Sheets of glass that were smooth until `regularize` made them rough.
  // Flat curves and ribbons of solid glass. They have no inside, so they scatter as sheets do. But
  // they stop shadow rays as tubes do, so none is a pane.
  Mask strips;
  std::optional<PerLane<SurfaceExtras>> extras;  // Nothing stands for the defaults.
  WideVec3 tangent;                              // Only with `extras`: see `find_tangents`.
  WideVec3 round_normal;                         // Only for hair: see `find_fibres`.
  // Only where a camera's ray lands on a network, in a shot that has layers of primvars.
  std::array<WideVec3, kMostPrimvarLayers> layers;
};

// Makes the lookups of several packets together, and remembers them for any hit that lacks a page.
class Texturing {
 public:
  // The places of one packet's lookups among them all.
  struct Request {
    size_t first = 0;
    size_t end = 0;
  };

  Texturing(const SceneIndex& scene, TexelSource& source) : scene_(scene), source_(source) {}

  // Forgets all requests.
  void clear();
  // Works out which texels the surfaces' bindings need, but reads none until some are applied.
  Request request(Mask lanes, const Surfaces& surfaces, const RayCones& cones);

  // The rest are about one packet, from this call to the next.
  void begin_packet();

  // Returns the lanes that lacked a page; all their other lookups were made.
  Mask apply(Request request, Mask lanes, const Surfaces& surfaces, TexturedSurfaces& result);

  // At the finest level. Nothing if the page is lacking.
  std::optional<Rgb> look_up(int lane, const LightOrigin& place);

  // One for each of those lanes. Returns the ones that lacked a page, and leaves their patches.
  Mask look_up(Mask lanes, const PerLane<const TextureBinding*>& bindings, const WideVec2& uv,
               const Footprints& footprints, PerLane<TexelPatch>& patches);

  std::vector<TexelRead> reads_of(int lane) const;

 private:
  struct Purpose {
    const TextureBinding* binding;
    int lane;
  };
  // Where each lane looks.
  struct Places {
    WideVec2 uv;
    Footprints footprints;
  };

  // Makes a read for each purpose that has none yet. `places` has one for each set of coordinates.
  void locate_the_rest(std::span<const Places> places);
  void read_the_rest();
  TexelPatch decode(const TexelRead& read) const;

  const SceneIndex& scene_;
  TexelSource& source_;
  std::vector<TexelRead> reads_;   // Those of the requests, and then the packet's later ones.
  std::vector<Purpose> purposes_;  // Of each read.
  size_t requested_ = 0;
  size_t tried_ = 0;
  Request applied_;
};

}  // namespace ferry
