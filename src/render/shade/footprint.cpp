#include "render/shade/footprint.h"

#include "base/math/basis.h"

namespace ferry {
namespace {

constexpr float kMaxAnisotropy = 8;
constexpr float kLeastCosine = 0x1p-8f;

// A step across a ray, carried along it to the surface.
[[gnu::always_inline]] inline WideVec3 carried(const WideVec3& across, const WideVec3& direction,
                                               const WideVec3& normal) {
  const Floats facing = dot(direction, normal);
  return across -
         direction * (dot(across, normal) / copysign(max(abs(facing), kLeastCosine), facing));
}

}  // namespace

[[gnu::flatten]] Floats Footprints::widths_in(const WideVec2& u_axis, const WideVec2& v_axis,
                                              Words width, Words height) const {
  if (!any(is_sharp)) return side;
  const auto in_texels = [&](const WideVec2& axis) {
    const WideVec2 v = u_axis * axis.x + v_axis * axis.y;
    return Vec2<Doubles>{to_double(v.x) * to_double(width), to_double(v.y) * to_double(height)};
  };
  const Vec2<Doubles> a = in_texels(axes[0]);
  const Vec2<Doubles> b = in_texels(axes[1]);
  const Doubles area = abs(cross(a, b));
  const Doubles mean_square = (a.x * a.x + a.y * a.y + b.x * b.x + b.y * b.y) / 2;
  const Doubles longest_squared = mean_square + safe_sqrt(square(mean_square) - square(area));
  const Doubles texels_per_unit_area =
      abs(to_double(cross(u_axis, v_axis))) * to_double(width) * to_double(height);
  const Doubles narrowest = area / sqrt(longest_squared * texels_per_unit_area);
  // Rounding must not take a round footprint that just fits a level to the next.
  return select(is_sharp, select(narrowest > 0, min(side, to_float(narrowest * (1 + 0x1p-10))), 0),
                side);
}

Footprints footprints_of(const RayCones& cones, const WideVec3& normal, const UvPoints& uvs) {
  const Floats facing = dot(cones.direction, normal);
  const Floats cosine = max(abs(facing), kLeastCosine);
  const Floats side = cones.width / sqrt(cosine) * uv_density(uvs.u_gradient, uvs.v_gradient);
  const auto axis_for = [&](const WideVec3& across) {
    const WideVec3 step = carried(across, cones.direction, normal);
    return WideVec2{dot(step, uvs.u_gradient), dot(step, uvs.v_gradient)} * cones.width;
  };
  const auto basis = BasisOf<Floats>::around(cones.direction);
  return {side, {axis_for(basis.tangent), axis_for(basis.bitangent)}, cones.is_sharp};
}

Footprints footprints_of(const WideVec2& first, const WideVec2& second, Mask is_sharp) {
  const Floats side = uv_density({first.x, second.x, 0}, {first.y, second.y, 0});
  return {side, {first, second}, is_sharp};
}

std::array<WideVec3, 2> steps_across(const WideVec3& direction, const WideVec3& normal) {
  const auto basis = BasisOf<Floats>::around(direction);
  return {carried(basis.tangent, direction, normal), carried(basis.bitangent, direction, normal)};
}

Floats uv_density(const WideVec3& u_gradient, const WideVec3& v_gradient) {
  const Floats steepest = max(length_squared(u_gradient), length_squared(v_gradient));
  return sqrt(max(length(cross(u_gradient, v_gradient)), steepest / kMaxAnisotropy));
}

}  // namespace ferry
