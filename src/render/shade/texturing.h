#pragma once

#include "render/shade/footprint.h"

namespace ferry {

// One bilinear lookup.
struct TexelRead {
  uint32_t asset = 0;  // An index into the scene's assets.
  TexelQuad quad;
  std::optional<Texels> texels;  // Empty until its page has been available.
};

// Where a path's texels come from. Each thread has its own.
class TexelSource {
 public:
  virtual ~TexelSource() = default;

  // Fills in the reads whose pages are available. Another MIP level is never substituted for the
  // rest.
  virtual void read(std::span<TexelRead> reads) = 0;
};

// Eight surfaces after their textures.
struct TexturedSurfaces {
  PerLane<SurfaceParameters> parameters;
  WideVec3 normal;          // For shading; outside.
  Floats bulge;             // As in Surfaces.
  PerLane<Solid> solids{};  // What lies inside each, or zero.
  Mask bumped;              // A bump map or a normal map has changed `normal`.
  Mask smoothly_coated;     // The coat has `coat_normal`, where it would have had `normal`.
  WideVec3 coat_normal;
  Mask panes;  // Sheets of glass that were smooth until `regularize` made them rough.
  std::optional<PerLane<SurfaceExtras>> extras;  // Nothing stands for the defaults.
  WideVec3 tangent;                              // Only with `extras`: see `find_tangents`.
  WideVec3 round_normal;                         // Only for hair: see `find_fibres`.
};

// Makes the lookups of eight hits together, and remembers them for any hit that lacks a page.
class Texturing {
 public:
  Texturing(const SceneIndex& scene, TexelSource& source) : scene_(scene), source_(source) {}

  // Forgets the last eight hits.
  void clear();

  // Returns the lanes that lacked a page; all their other lookups were made.
  Mask apply(Mask lanes, const Surfaces& surfaces, const RayCones& cones, TexturedSurfaces& result);

  // At the finest level. Nothing if the page is lacking.
  std::optional<Rgb> look_up(int lane, const LightOrigin& place);

  // One for each of those lanes. Returns the ones that lacked a page, and leaves their patches.
  Mask look_up(Mask lanes, const PerLane<const TextureBinding*>& bindings, const WideVec2& uv,
               const PerLane<Footprint>& footprints, PerLane<TexelPatch>& patches);

  std::vector<TexelRead> reads_of(int lane) const;

 private:
  struct Purpose {
    const TextureBinding* binding;
    int lane;
    Vec2f uv;
    Footprint footprint;
  };

  void start_extras(Mask lanes, const Surfaces& surfaces, const RayCones& cones,
                    TexturedSurfaces& result);
  // Makes a read for each purpose that has none yet.
  void read_the_rest();
  TexelPatch decode(const TexelRead& read) const;

  const SceneIndex& scene_;
  TexelSource& source_;
  std::vector<TexelRead> reads_;
  std::vector<Purpose> purposes_;  // Of each read.
};

}  // namespace ferry
