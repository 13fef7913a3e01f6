#include "render/shade/tangents.h"

#include "shading/bsdf/hair_lobe.h"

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

void find_fibres(const Surfaces& surfaces, TexturedSurfaces& textured) {
  const Mask lanes = is_hair(*textured.extras);
  if (!any(lanes)) return;
  const Fibres fibres = surfaces.fibres.value_or(Fibres{textured.tangent, textured.normal});
  textured.tangent = select(lanes, fibres.tangent, textured.tangent);
  textured.round_normal = fibres.round_normal;
  for (const int lane : lanes) textured.parameters[lane].transmission_weight = 0;
}

void follow_fibres(Mask lanes, const WideVec3& tangent, const WideVec3& wo,
                   BasisOf<Floats>& basis) {
  const BasisOf<Floats> round = BasisOf<Floats>::around(tangent);
  const WideVec3 facing = round.to_world(
      normalize_or(WideVec3{dot(wo, round.tangent), dot(wo, round.bitangent), 0}, {1, 0, 0}));
  basis = {select(lanes, tangent, basis.tangent),
           select(lanes, cross(facing, tangent), basis.bitangent),
           select(lanes, facing, basis.normal)};
}

}  // namespace ferry
