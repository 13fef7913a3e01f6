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
                         .object = material.object};
  for (const TextureBinding& binding : material.bindings) {
    if (binding.target != TextureTarget::kEmission) continue;
    light.texture = binding;
    if (binding.uv_set == 1) light.uvs = triangle.second_uvs;
  }
  return light;
}

std::optional<EmissiveTriangle> light_of(const LooseMovingTriangle& triangle,
                                         const BakedMaterial& material) {
  return light_of(
      LooseTriangle{
          triangle.corners, {}, triangle.uvs[0], triangle.index, 0, triangle.mesh, triangle.uvs[1]},
      material);
}

std::optional<RowMotion> row_motion_of(const LooseMovingTriangle& triangle) {
  return RowMotion{triangle_id(0, triangle.mesh, triangle.index),
                   triangle_id(0, triangle.mesh - triangle.span.number, triangle.index),
                   {triangle.corners, triangle.ends},
                   triangle.span};
}

AnchoredLight anchored(EmissiveTriangle light, const ExactCorners& corners, AnchorGrid grid) {
  const Vec3f anchor = grid.anchor_of(corners[0]);
  for (int i = 0; i < 3; ++i) light.corners[i] = to_float(corners[i] - to_double(anchor));
  return {light, anchor};
}

// A ray's origin is rounded on its way into object space. This bounds that error along the normal,
// in the world's units, as render/shade/surface.cpp does for a ray that leaves an instance.
float LightPlacer::slack_of(const Corners& corners) const {
  const Vec3d first = to_double(corners[0]);
  const Vec3d normal = cross(to_double(corners[1]) - first, to_double(corners[2]) - first);
  Vec3d reach;
  for (const Vec3f& corner : corners) reach = max(reach, abs(to_world_.linear * to_double(corner)));
  const Matrix3d& m = to_object_;
  const Vec3d rounding = Matrix3d{abs(m.x), abs(m.y), abs(m.z)} * reach * 0x1p-21;
  const double stretch = length(m.transposed_times(normal));
  return stretch > 0 ? to_float(dot(abs(normal), rounding) / stretch) : 0;
}

AnchoredLight LightPlacer::operator()(EmissiveTriangle light, AnchorGrid grid) const {
  light.id += triangle_id(instance_, 0, 0) - triangle_id(0, 0, 0);
  if (object_ != 0) light.object = object_;
  // A fine ray is not rounded, so the slack need only cover a wall that the light was laid in.
  const float most_slack = grid.is_wide() ? to_float(grid.spacing * 0x1p-21) : kInfinity;
  light.slack = ShortFloat(min(slack_of(light.corners), most_slack));
  ExactCorners corners = exactly(light.corners);
  for (Vec3d& corner : corners) corner = to_world_.point(corner);
  if (to_world_.mirrors()) {
    std::swap(corners[1], corners[2]);
    std::swap(light.uvs[1], light.uvs[2]);
  }
  return anchored(light, corners, grid);
}

std::optional<AnchoredLight> LightPlacer::operator()(const EmissiveTriangle& light,
                                                     const RowMotion* own, AnchorGrid grid) const {
  AnchoredLight placed = (*this)(light, grid);
  const TimeSpan outer = change_.span;
  if (own == nullptr && !outer.moves()) return placed;
  RowMotion& motion = placed.motion.emplace(
      own != nullptr ? *own : RowMotion{0, light.id, {light.corners, light.corners}});
  if (!motion.span.touches(outer)) return std::nullopt;
  motion.id = placed.light.id;
  motion.family += triangle_id(MovingInstance::id_outside(outer, instance_), 0, 0);
  motion.leg = {to_world_, change_};
  if (to_world_.mirrors()) {
    for (Corners& key : motion.keys) std::swap(key[1], key[2]);
  }
  // Its normal turns, and its pose is rounded too.
  const SweptBox swept(motion.leg,
                       MovingBox{own_box(motion.keys[0]), own_box(motion.keys[1])}.swept());
  placed.light.slack = ShortFloat(to_float((swept.reach + change_.most_shift()) * 0x1p-20));
  return placed;
}

}  // namespace ferry
