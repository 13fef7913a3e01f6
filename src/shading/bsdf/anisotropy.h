#pragma once

#include "shading/bsdf/microfacet.h"
#include "shading/material/surface_parameters.h"

namespace ferry {

// The facets that a roughness in [0, 1] and an anisotropy in [-1, 1] describe, with the tangent
// along x. Lanes whose anisotropy is zero get exactly the isotropic facets.
VisibleFacets anisotropic_facets(const WideVec3& wo, Floats roughness, Floats anisotropy,
                                 Mask is_gltf);

// As `mirror_albedo`, from a table that is integrated at first use. No isotropic roughness comes
// near enough to stand in for it: see journal/material-extras.md.
Floats anisotropic_mirror_albedo(const VisibleFacets& facets);

// As DielectricAlbedo and `glass_albedo`. A table would need five axes, so these are integrated at
// each hit.
Floats anisotropic_dielectric_albedo(const VisibleFacets& facets, Floats eta);
Floats anisotropic_glass_albedo(const VisibleFacets& facets, Floats eta, Floats specular_weight);

// The mean of (1 - cosine)^5 over the facets whose reflection gets away, also at each hit.
Floats mean_schlick_weight(const VisibleFacets& facets);

}  // namespace ferry
