#pragma once

#include "shading/microfacet.h"
#include "shading/surface_parameters.h"

namespace ferry {

// The facets that a roughness in [0, 1] and an anisotropy in [-1, 1] describe, with the tangent
// along x. Lanes whose anisotropy is zero get exactly the isotropic facets.
VisibleFacets anisotropic_facets(const WideVec3& wo, Floats roughness, Floats anisotropy,
                                 Mask is_gltf);

// The roughness of an isotropic surface that is as rough as these facets are in the plane of
// incidence. It decides how much a dielectric reflects toward a low viewer.
Floats roughness_in_view(const VisibleFacets& facets);

// As `mirror_albedo`, from a table that is integrated at first use. No isotropic roughness comes
// near enough to stand in for it: see journal/material-extras.md.
Floats anisotropic_mirror_albedo(const VisibleFacets& facets);

}  // namespace ferry
