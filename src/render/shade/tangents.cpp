#include "render/shade/tangents.h"

namespace ferry {

WideVec3 find_tangents(const UvPoints& uvs, const WideVec3& normal,
                       const PerLane<SurfaceExtras>& extras) {
  const auto toward = [](const WideVec3& axis, const WideVec3& gradient) {
    return select(dot(axis, gradient) < 0, -axis, axis);
  };
  // Along the u axis, v does not change.
  const WideVec3 u_axis =
      toward(normalize_or(cross(uvs.v_gradient, normal), BasisOf<Floats>::around(normal).tangent),
             uvs.u_gradient);
  const WideVec3 v_axis = toward(cross(normal, u_axis), uvs.v_gradient);
  const auto [sin, cos] = elementary::sin_cos_turns(
      clamp(gather(extras, &SurfaceExtras::anisotropy_rotation), -1e4f, 1e4f));
  return u_axis * cos + v_axis * sin;
}

void follow_tangents(const TexturedSurfaces& surfaces, BasisOf<Floats>& basis) {
  const Mask lanes = gather([&](int lane) { return (*surfaces.extras)[lane].is_anisotropic(); });
  if (!any(lanes)) return;
  const WideVec3 bitangent = normalize_or(cross(basis.normal, surfaces.tangent), basis.bitangent);
  // A tangent that lies almost along the normal leaves this too rough to be at right angles to it.
  const WideVec3 tangent = normalize_or(cross(bitangent, basis.normal), basis.tangent);
  basis.tangent = select(lanes, tangent, basis.tangent);
  basis.bitangent = select(lanes, cross(basis.normal, tangent), basis.bitangent);
}

}  // namespace ferry
