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

float Footprint::width_in(const UvTransform& transform, const TextureShape& shape) const {
  if (!is_sharp) return side;
  const auto in_texels = [&](Vec2f axis) {
    const Vec2f v = transform.vector(axis);
    return Vec2<double>{double{v.x} * shape.width, double{v.y} * shape.height};
  };
  const Vec2<double> a = in_texels(axes[0]);
  const Vec2<double> b = in_texels(axes[1]);
  const double area = std::abs(cross(a, b));
  const double mean_square = (a.x * a.x + a.y * a.y + b.x * b.x + b.y * b.y) / 2;
  const double longest_squared =
      mean_square + std::sqrt(max(0.0, square(mean_square) - square(area)));
  const double texels_per_unit_area =
      std::abs(double{cross(transform.u_axis, transform.v_axis)}) * shape.width * shape.height;
  const double narrowest = area / std::sqrt(longest_squared * texels_per_unit_area);
  // Rounding must not take a round footprint that just fits a level to the next.
  return narrowest > 0 ? min(side, to_float(narrowest * (1 + 0x1p-10))) : 0;
}

PerLane<Footprint> footprints_of(const RayCones& cones, const WideVec3& normal,
                                 const UvPoints& uvs) {
  const Floats facing = dot(cones.direction, normal);
  const Floats cosine = max(abs(facing), kLeastCosine);
  const Floats side = cones.width / sqrt(cosine) * uv_density(uvs.u_gradient, uvs.v_gradient);
  const auto axis_for = [&](const WideVec3& across) {
    const WideVec3 step = carried(across, cones.direction, normal);
    return WideVec2{dot(step, uvs.u_gradient), dot(step, uvs.v_gradient)} * cones.width;
  };
  const auto basis = BasisOf<Floats>::around(cones.direction);
  const WideVec2 first = axis_for(basis.tangent);
  const WideVec2 second = axis_for(basis.bitangent);
  PerLane<Footprint> each;
  for (int lane = 0; lane < kLaneCount; ++lane)
    each[lane] = {side[lane], {in_lane(first, lane), in_lane(second, lane)}, cones.is_sharp[lane]};
  return each;
}

PerLane<Footprint> footprints_of(const WideVec2& first, const WideVec2& second, Mask is_sharp) {
  const Floats side = uv_density({first.x, second.x, 0}, {first.y, second.y, 0});
  PerLane<Footprint> each;
  for (int lane = 0; lane < kLaneCount; ++lane)
    each[lane] = {side[lane], {in_lane(first, lane), in_lane(second, lane)}, is_sharp[lane]};
  return each;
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
