#pragma once

#include "base/math/basis.h"
#include "render/shade/texturing.h"

namespace ferry {

// The direction along which each surface is anisotropic. It comes from the first texture
// coordinates, turned by the extras' rotation, and so is the same all over a flat triangle. A
// surface that has no coordinates gets a direction that depends on its normal alone.
WideVec3 find_tangents(const UvPoints& uvs, const WideVec3& normal,
                       const PerLane<SurfaceExtras>& extras);

// Turns the basis about its normal, toward the tangent, in the lanes that are anisotropic.
void follow_tangents(const TexturedSurfaces& surfaces, BasisOf<Floats>& basis);

// Gives hair the tangent and the normal of its fibre. Any surface but a curve stands for fibres
// that run the way that u grows.
void find_fibres(const Surfaces& surfaces, TexturedSurfaces& textured);

// Gives those lanes the basis of HairLobe.
void follow_fibres(Mask lanes, const WideVec3& tangent, const WideVec3& wo, BasisOf<Floats>& basis);

}  // namespace ferry
