#include "render/shade/surface.h"

namespace ferry {
namespace {

// `toward` has the gradients of the second and third corners' weights.
UvPoints find_uvs(const PerLane<HitPrimitive>& triangles, uint8_t uv_set, const WideVec3& weights,
                  const std::array<WideVec3, 2>& toward) {
  PerLane<std::array<Vec2f, 3>> decoded;
  for (int lane = 0; lane < kLaneCount; ++lane)
    decoded[lane] = triangles[lane].as<Triangles>().packed.uvs(uv_set);
  const auto at_corner = [&](int corner) {
    return gather([&](int lane) { return decoded[lane][corner]; });
  };
  const std::array uvs = {at_corner(0), at_corner(1), at_corner(2)};
  return {interpolate(uvs, weights),
          toward[0] * (uvs[1].x - uvs[0].x) + toward[1] * (uvs[2].x - uvs[0].x),
          toward[0] * (uvs[1].y - uvs[0].y) + toward[1] * (uvs[2].y - uvs[0].y)};
}

// The weighted mean of the point's depths under the three corners' tangent planes (Hanika 2021).
Floats bulge_at(const WideVec3& weights, const CornersOf<Floats>& corners,
                const std::array<WideVec3, 3>& normals) {
  const auto bend = [&](int a, int b) {
    return dot(corners[a] - corners[b], normals[a] - normals[b]);
  };
  return weights.x * (weights.y * bend(0, 1) + weights.z * bend(0, 2)) +
         weights.y * weights.z * bend(1, 2);
}

}  // namespace

[[gnu::flatten]] OwnClearance find_local(Triangles, const WideRay& rays, bool needs_uvs,
                                         Surfaces& surfaces) {
  const PerLane<HitPrimitive>& triangles = surfaces.hits;
  std::array<PerLane<RegionVertex>, 3> vertices;
  for (int lane = 0; lane < kLaneCount; ++lane) {
    const PackedTriangle triangle = triangles[lane].as<Triangles>().packed;
    const std::array<uint32_t, 3> normals = triangle.normals();
    const std::array positions = {std::bit_cast<RegionVertex>(triangle.position(0)),
                                  std::bit_cast<RegionVertex>(triangle.position(1)),
                                  std::bit_cast<RegionVertex>(triangle.position(2))};
    for (int corner = 0; corner < 3; ++corner) {
      vertices[corner][lane] = positions[corner];
      vertices[corner][lane].normal = normals[corner];
    }
  }
  CornersOf<Floats> corners;
  std::array<Words, 3> packed_normals;
  for (int corner = 0; corner < 3; ++corner) {
    corners[corner] = gather(vertices[corner], &RegionVertex::position);
    packed_normals[corner] = gather(vertices[corner], &RegionVertex::normal);
  }
  const Vec3<Doubles> weights = barycentric_weights(rays, corners);
  const Vec3<Doubles> edge1 = to_double(corners[1]) - to_double(corners[0]);
  const Vec3<Doubles> edge2 = to_double(corners[2]) - to_double(corners[0]);
  const Vec3<Doubles> area = cross(edge1, edge2);

  SurfacePoints& point = surfaces.point;
  point.position = to_double(corners[0]) + edge1 * weights.y + edge2 * weights.z;
  point.normal = to_float(normalize_or(area, {0, 0, 1}));
  // Doubles find the plane of a sliver less well than that of a plump triangle.
  const Doubles size = max_component(max(abs(edge1), abs(edge2)));
  const Doubles slenderness =
      size * size / max(max_component(abs(area)), size * size * 0x1p-12 + 0x1p-1000);
  const Doubles doubtful_size = size * slenderness * 0x1p-12;
  point.clearance = clearance_at(point.position, point.normal, doubtful_size);
  const OwnClearance own{point.clearance, to_float(doubtful_size) * kClearancePerSize,
                         to_float(size)};

  const auto normal_at = [&](int corner) {
    return select(packed_normals[corner] == 0, point.normal,
                  Octahedral<16>::decode(packed_normals[corner]));
  };
  const std::array normals = {normal_at(0), normal_at(1), normal_at(2)};
  surfaces.smooth_normal = normalize_or(interpolate(normals, to_float(weights)), point.normal);
  surfaces.bulge = bulge_at(to_float(weights), corners, normals);
  surfaces.bulge =
      select(dot(surfaces.smooth_normal, point.normal) < 0, -surfaces.bulge, surfaces.bulge);

  if (!needs_uvs) return own;
  const Doubles squared = length_squared(area);
  const std::array toward = {
      select(isnormal(squared), to_float(cross(edge2, area) / squared), WideVec3{}),
      select(isnormal(squared), to_float(cross(area, edge1) / squared), WideVec3{})};
  surfaces.uvs = find_uvs(triangles, 0, to_float(weights), toward);
  if (surfaces.has_extras) [[unlikely]]
    surfaces.second_uvs = find_uvs(triangles, 1, to_float(weights), toward);
  return own;
}

}  // namespace ferry
