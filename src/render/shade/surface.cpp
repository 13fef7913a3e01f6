#include "render/shade/surface.h"

namespace ferry {
namespace {

// The instances of some lanes.
struct Placements {
  Matrix3<Floats> to_object;
  WideVec3 position;
  WideVec3 excess;

  Placements(const PerLane<HitTriangle>& triangles, AnchorGrid grid) {
    static constexpr Pose kNone{};
    PerLane<const Pose*> poses;
    for (int lane = 0; lane < kLaneCount; ++lane) {
      poses[lane] = triangles[lane].pose != nullptr ? triangles[lane].pose : &kNone;
    }
    to_object = {gather([&](int lane) { return poses[lane]->to_object.x; }),
                 gather([&](int lane) { return poses[lane]->to_object.y; }),
                 gather([&](int lane) { return poses[lane]->to_object.z; })};
    position = gather(poses, &Pose::position);
    if (grid.is_wide()) excess = gather(triangles, &HitTriangle::excess);
  }

  // As Pose::in_object_space does, in `lanes`.
  WideRay in_object_space(Mask lanes, const WideRay& rays) const {
    const WideRay plain{select(lanes, to_object * (rays.origin - position), rays.origin),
                        select(lanes, to_object * rays.direction, rays.direction), rays.excess};
    const auto [x, y, z] = rays.excess;
    const Mask are_fine = lanes && !((bits_of(x) | bits_of(y) | bits_of(z)) == 0);
    if (!any(are_fine)) return plain;
    const WideRay fine = fine_in_object_space(rays, to_object, position, excess);
    return {select(are_fine, fine.origin, plain.origin), plain.direction,
            select(are_fine, fine.excess, plain.excess)};
  }
};

// Returns whether any lane needs its texture coordinates.
bool find_materials(const PerLane<HitTriangle>& triangles, Surfaces& surfaces) {
  uint32_t bindings = 0;
  size_t extras = 0;
  for (int lane = 0; lane < kLaneCount; ++lane) {
    const Region& region = *triangles[lane].region;
    const RegionMaterial& material =
        region.materials[region.surfaces[triangles[lane].triangle->surface].material];
    surfaces.materials[lane] = &material;
    extras |= region.extras.size();
    const Pose* pose = triangles[lane].pose;
    surfaces.objects[lane] = pose != nullptr && pose->object != 0 ? pose->object : material.object;
    surfaces.bindings[lane] =
        region.bindings.subspan(material.first_binding, material.binding_count);
    bindings |= material.binding_count;
  }
  surfaces.has_extras = surfaces.has_extras || extras != 0;
  return bindings != 0 || surfaces.has_extras;
}

// `toward` has the gradients of the second and third corners' weights.
UvPoints find_uvs(const PerLane<HitTriangle>& triangles, std::span<const Vec2f> Region::*set,
                  const WideVec3& weights, const std::array<WideVec3, 2>& toward) {
  const auto at_corner = [&](int corner) {
    return gather([&](int lane) {
      static constexpr Vec2f kNone;
      const std::span<const Vec2f> uvs = triangles[lane].region->*set;
      return *(uvs.empty() ? &kNone : &uvs[triangles[lane].triangle->vertices[corner]]);
    });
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

// What the triangles' own space asks of a clearance.
struct OwnClearance {
  Floats whole;     // For a plain ray.
  Floats for_size;  // The part of that which is due to their sizes.
  Floats size;
};

// In the space of the regions' own vertices.
[[gnu::flatten]] OwnClearance find_local(const PerLane<HitTriangle>& triangles, const WideRay& rays,
                                         bool needs_uvs, Surfaces& surfaces) {
  CornersOf<Floats> corners;
  std::array<Words, 3> packed_normals;
  for (int corner = 0; corner < 3; ++corner) {
    PerLane<const RegionVertex*> vertices;
    for (int lane = 0; lane < kLaneCount; ++lane) {
      vertices[lane] =
          &triangles[lane].region->vertices[triangles[lane].triangle->vertices[corner]];
    }
    corners[corner] = gather(vertices, &RegionVertex::position);
    packed_normals[corner] = gather(vertices, &RegionVertex::normal);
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
  surfaces.uvs = find_uvs(triangles, &Region::uvs, to_float(weights), toward);
  if (surfaces.has_extras) [[unlikely]]
    surfaces.second_uvs = find_uvs(triangles, &Region::second_uvs, to_float(weights), toward);
  return own;
}

// Returns how much longer a step along the normal is in the world than in object space.
[[gnu::flatten]] Floats place_in_world(Mask lanes, const Placements& placements,
                                       Surfaces& surfaces) {
  const Matrix3<Floats>& m = placements.to_object;
  SurfacePoints& point = surfaces.point;
  const Vec3<Doubles> position = to_double(m).inverse() * point.position +
                                 to_double(placements.position) - to_double(placements.excess);
  const Vec3<Doubles> stretched = to_double(m).transposed_times(to_double(point.normal));
  const WideVec3 normal = to_float(normalize(stretched));
  // The next ray's origin is rounded in the world, and then again on its way into object space.
  const WideVec3 reach = abs(to_float(position) - placements.position);
  const WideVec3 rounding = Matrix3<Floats>{abs(m.x), abs(m.y), abs(m.z)} * reach * 0x1p-22f;
  const Doubles in_object = to_double(point.clearance + dot(abs(point.normal), rounding));
  const Floats clearance =
      clearance_at(position, normal, 0) + to_float(in_object / length(stretched));
  point = {select(lanes, position, point.position), select(lanes, normal, point.normal),
           select(lanes, clearance, point.clearance)};
  surfaces.bulge = select(lanes, surfaces.bulge / to_float(length(stretched)), surfaces.bulge);
  surfaces.smooth_normal =
      select(lanes, normalize_or(m.transposed_times(surfaces.smooth_normal), normal),
             surfaces.smooth_normal);
  // An instance that is stretched tips a gradient out of the surface. Any other only rounds it.
  const auto along_surface = [&](const WideVec3& gradient) {
    const Floats out = dot(gradient, normal);
    return select(square(out) > length_squared(gradient) * 0x1p-20f, gradient - normal * out,
                  gradient);
  };
  const auto place = [&](UvPoints& uvs) {
    for (WideVec3* gradient : {&uvs.u_gradient, &uvs.v_gradient})
      *gradient = select(lanes, along_surface(m.transposed_times(*gradient)), *gradient);
  };
  place(surfaces.uvs);
  if (surfaces.second_uvs) place(*surfaces.second_uvs);
  return select(lanes, 1 / to_float(length(stretched)), 1);
}

// A fine ray needs very little clearance. But two surfaces that were meant to lie in one place must
// not shade each other. So it also clears the rounding of its hit's distance and of the anchored
// meshes, and as much of that of the triangle's own corners as will not show.
Floats narrowed_clearance(Floats for_fine_ray, Floats distance, AnchorGrid grid,
                          const OwnClearance& own) {
  const Floats for_corners =
      max(min(own.whole, distance * 0x1p-14f), to_float(grid.spacing * 0x1p-22));
  return max(max(for_corners, distance * 0x1p-21f), for_fine_ray);
}

// Rounded corners part two sloping surfaces that were meant to lie in one place. If their distances
// are the same float, the hit may be on the lower, and a ray from it must clear the upper.
Floats clearance_for_ties(const WideVec3& normal, Floats height_of_start, Floats size) {
  const Floats slope = abs(normal.x) + abs(normal.y) + abs(normal.z) - max_component(abs(normal));
  return min(height_of_start * 0x1p-23f, size * slope * 0x1p-14f);
}

// Finishes the clearance, and sets the retreat. That reaches the same height if the ray that came
// is long enough, and at the least undoes the rounding of its distance.
void find_starts(SurfacePoints& point, const WideRay& rays, AnchorGrid grid,
                 const OwnClearance& own) {
  const Floats distance = to_float(length(point.position - rays.start()));
  const Floats for_fine_ray = point.clearance * kFineness + own.for_size;
  const Floats facing = abs(dot(rays.direction, point.normal));
  point.clearance = point.clearance + clearance_for_ties(point.normal, distance * facing, own.size);
  if (grid.is_wide())
    point.clearance = min(point.clearance, narrowed_clearance(for_fine_ray, distance, grid, own));
  const Floats reach = grid.is_wide() ? Floats(0) : to_float(max_component(abs(point.position)));
  const Floats least = max(point.clearance, max(reach, distance) * 0x1p-22f);
  const Floats cosine = max(facing - 0x1p-21f, 0x1p-60f);
  const Floats retreat = min(max(point.clearance / cosine, least), distance / 2);
  point.retreat = select(2 * retreat * cosine >= for_fine_ray, retreat, 0);
}

}  // namespace

HitTriangle::HitTriangle(const SiteGeometry& geometry, const Hit& hit)
    : region(&geometry.region.geometry()), pose(nullptr) {
  FERRY_ASSERT(hit.site == geometry.site && hit.triangle != Hit::kNone);
  if (geometry.instance != nullptr) {
    pose = &geometry.instance->pose;
    excess = geometry.instance->excess;
  } else if (hit.instance != Hit::kNone) {
    const StoredInstance& instance = region->instances[hit.instance];
    pose = &instance.pose;
    excess = region->excess_of(hit.instance);
    region = &geometry.region.prototype(instance.prototype);
  }
  triangle = &region->triangles[hit.triangle];
  prefetch(triangle);
}

void prefetch_surfaces(std::span<const HitTriangle> hits) {
  for (const auto& [region, triangle, pose, excess] : hits) {
    prefetch(&region->surfaces[triangle->surface]);
    for (const uint32_t vertex : triangle->vertices) {
      prefetch(&region->vertices[vertex]);
      prefetch(region->uvs.data() + (region->uvs.empty() ? 0 : vertex));
    }
  }
  const auto material_of = [](const HitTriangle& hit) -> const RegionMaterial& {
    return hit.region->materials[hit.region->surfaces[hit.triangle->surface].material];
  };
  for (const HitTriangle& hit : hits) {
    const RegionMaterial& material = material_of(hit);
    prefetch(&material);
    prefetch(&material.parameters.transmission_weight);
    prefetch(&material.parameters.emits_both_sides);
  }
  for (const HitTriangle& hit : hits) {
    const RegionMaterial& material = material_of(hit);
    const TextureBinding* first = hit.region->bindings.data() + material.first_binding;
    prefetch(first);
    prefetch(first + material.binding_count / 2);
    prefetch(first + material.binding_count);
  }
}

Surfaces::Surfaces(const PerLane<HitTriangle>& triangles, const WideRay& rays, AnchorGrid grid,
                   bool needs_extras)
    : hits(triangles), has_extras(needs_extras) {
  const bool needs_uvs = find_materials(triangles, *this);
  const Mask placed = gather([&](int lane) { return triangles[lane].pose != nullptr; });
  OwnClearance own;
  if (any(placed)) {
    const Placements placements(triangles, grid);
    own = find_local(triangles, placements.in_object_space(placed, rays), needs_uvs, *this);
    const Floats scale = place_in_world(placed, placements, *this);
    own = {own.whole * scale, own.for_size * scale, own.size * scale};
  } else {
    own = find_local(triangles, rays, needs_uvs, *this);
  }
  find_starts(point, rays, grid, own);
  smooth_normal = select(dot(smooth_normal, point.normal) < 0, -smooth_normal, smooth_normal);
}

SurfaceExtras Surfaces::extras(int lane) const {
  const Region& region = *hits[lane].region;
  return region.is_extended() ? region.extras[materials[lane] - region.materials.data()]
                              : SurfaceExtras{};
}

TextureMath Surfaces::math(int lane, const TextureBinding& binding) const {
  const Region& region = *hits[lane].region;
  return region.is_extended() ? region.maths[&binding - region.bindings.data()] : TextureMath{};
}

}  // namespace ferry
