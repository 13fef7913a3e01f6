#include "bake/emitters.h"

namespace ferry {

std::optional<EmissiveTriangle> light_of(const LooseTriangle& triangle,
                                         const BakedMaterial& material) {
  if (!emits(material) || material.cut_out) return std::nullopt;
  EmissiveTriangle light{.id = triangle_id(0, triangle.mesh, triangle.index),
                         .corners = triangle.corners,
                         .uvs = triangle.uvs,
                         .emission = material.parameters.emission,
                         .both_sides = material.parameters.emits_both_sides != 0,
                         .object = material.object >> 1};
  for (const TextureBinding& binding : material.bindings) {
    if (binding.target != TextureTarget::kEmission) continue;
    light.texture = binding;
    if (binding.uv_set == 1) light.uvs = triangle.second_uvs;
  }
  return light;
}

EmissiveTriangle LightPlacer::operator()(EmissiveTriangle light) const {
  light.id += triangle_id(instance_, 0, 0) - triangle_id(0, 0, 0);
  if (object_ != 0) light.object = object_ >> 1;
  for (Vec3f& corner : light.corners) corner = to_float(to_world_.point(to_double(corner)));
  if (to_world_.mirrors()) {
    std::swap(light.corners[1], light.corners[2]);
    std::swap(light.uvs[1], light.uvs[2]);
  }
  return light;
}

}  // namespace ferry
