#pragma once

#include "render/shade/packet.h"

namespace ferry {

// A pane that lets all light through.
inline constexpr SurfaceParameters kNoGlass{.base_color = Rgb::gray(1),
                                            .roughness = 0,
                                            .ior = 1,
                                            .transmission_weight = 1,
                                            .thin_walled = 1};

// Sets each surface of solid glass among the solids that its ray is inside, and fills in
// `textured.solids`. The surface's `ior` becomes the ratio of the indices on its two sides. A
// surface that is outranked (solid_rules.h) becomes a clear pane, and keeps only its glow, which
// light sampling finds too. If only a solid that casts no shadows outranks the surface, a path
// that competes with shadow rays forks there instead, and its lane is no longer live. The lanes
// that are `lacking` a texture page are left alone.
void nest_solids(const Frame& frame, Packet& packet, Mask lacking, const Surfaces& surfaces,
                 TexturedSurfaces& textured);

}  // namespace ferry
