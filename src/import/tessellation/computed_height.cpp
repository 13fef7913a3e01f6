#include "import/tessellation/computed_height.h"

#include "shading/network/point_program.h"

namespace ferry {

double height_near(const PatchPoint& point, size_t parameter, float step,
                   const Displacement& displacement, Vec2<double> tile, HeightReader& heights) {
  const Vec2f uv = point.uv + point.uv_tangents[parameter] * step;
  const double of_image = heights.height(displacement, uv, tile);
  if (!displacement.program) return of_image;
  PrimvarPairs primvars = point.primvars;
  for (size_t pair = 0; pair < primvars.size(); ++pair)
    primvars[pair] = primvars[pair] + point.primvar_tangents[parameter][pair] * step;
  return run_at_point(
      displacement.program->steps(),
      {to_float(point.position + point.tangents[parameter] * double{step} + displacement.origin),
       {uv, point.second_uv + point.second_uv_tangents[parameter] * step},
       {primvars.data(), primvars.size()},
       to_float(of_image)});
}

double edge_length_without_image(const Cage& cage) {
  constexpr double kTriangles = 1 << 18;
  double twice_the_area = 0;
  for (size_t first = 0; const uint32_t size : cage.face_sizes) {
    const auto spoke = [&](size_t corner) {
      return to_double(cage.points[cage.face_points[first + corner]]) -
             to_double(cage.points[cage.face_points[first]]);
    };
    for (size_t corner = 2; corner < size; ++corner)
      twice_the_area += length(cross(spoke(corner - 1), spoke(corner)));
    first += size;
  }
  return twice_the_area > 0 ? std::sqrt(twice_the_area / kTriangles) : kInfinity;
}

}  // namespace ferry
