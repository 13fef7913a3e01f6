#include "render/surface.h"

namespace ferry {
namespace {

Vec3f smooth_normal(const Region& region, const RegionTriangle& triangle, Vec3f weights,
                    Vec3f flat) {
  std::array<Vec3f, 3> normals;
  for (int corner = 0; corner < 3; ++corner) {
    const uint32_t packed = region.vertices[triangle.vertices[corner]].normal;
    normals[corner] = packed == 0 ? flat : Octahedral<16>::decode(packed);
  }
  return normalize_or(interpolate(normals, weights), flat);
}

// In the space of the region's own vertices.
Surface local_surface(const Region& region, const RegionTriangle& triangle, const Ray& ray) {
  const Corners rounded = region.corners(triangle);
  const std::array<Vec3d, 3> p = {to_double(rounded[0]), to_double(rounded[1]),
                                  to_double(rounded[2])};
  const Vec3d weights = barycentric_weights(ray, rounded);
  const Vec3d edge1 = p[1] - p[0];
  const Vec3d edge2 = p[2] - p[0];
  const Vec3d area = cross(edge1, edge2);
  const RegionMaterial& material = region.materials[region.surfaces[triangle.surface].material];

  Surface surface{};
  surface.point.position = p[0] + edge1 * weights.y + edge2 * weights.z;
  surface.point.normal = to_float(normalize_or(area, Vec3d{0, 0, 1}));
  surface.point.clearance = clearance_at(surface.point.position, surface.point.normal,
                                         max_component(max(abs(edge1), abs(edge2))));
  surface.smooth_normal = smooth_normal(region, triangle, to_float(weights), surface.point.normal);
  surface.parameters = &material.parameters;
  surface.bindings = region.bindings.subspan(material.first_binding, material.binding_count);

  if (surface.bindings.empty()) return surface;
  const std::array<Vec2f, 3> uvs = region.corner_uvs(triangle);
  surface.uv = interpolate(uvs, to_float(weights));
  if (const double squared = length_squared(area); std::isnormal(squared)) {
    const Vec3f toward1 = to_float(cross(edge2, area) / squared);
    const Vec3f toward2 = to_float(cross(area, edge1) / squared);
    surface.u_gradient = toward1 * (uvs[1].x - uvs[0].x) + toward2 * (uvs[2].x - uvs[0].x);
    surface.v_gradient = toward1 * (uvs[1].y - uvs[0].y) + toward2 * (uvs[2].y - uvs[0].y);
  }
  return surface;
}

Surface place_in_world(Surface surface, const Instance& instance) {
  const Matrix3f& m = instance.to_object;
  const SurfacePoint local = surface.point;
  const Vec3d position = instance.to_world().point(local.position);
  const Vec3d stretched = to_double(m).transposed_times(to_double(local.normal));
  const Vec3f normal = to_float(normalize(stretched));
  // The next ray's origin is rounded in the world, and then again on its way into object space.
  const Vec3f reach = abs(to_float(position) - instance.position);
  const Vec3f rounding = Matrix3f{abs(m.x), abs(m.y), abs(m.z)} * reach * 0x1p-22f;
  const double in_object = local.clearance + dot(abs(local.normal), rounding);
  surface.point = {
      position, normal,
      clearance_at(position, normal, 0) + static_cast<float>(in_object / length(stretched))};
  surface.smooth_normal = normalize_or(m.transposed_times(surface.smooth_normal), normal);
  surface.u_gradient = m.transposed_times(surface.u_gradient);
  surface.v_gradient = m.transposed_times(surface.v_gradient);
  return surface;
}

}  // namespace

Surface surface_at(const SiteGeometry& geometry, const Ray& ray, const Hit& hit) {
  FERRY_ASSERT(hit.site == geometry.site && hit.triangle != Hit::kNone);
  const Region* region = &geometry.region.geometry();
  const Instance* instance = geometry.instance;
  if (hit.instance != Hit::kNone) {
    instance = &region->instances[hit.instance];
    region = &geometry.region.prototype(instance->prototype);
  }
  const RegionTriangle& triangle = region->triangles[hit.triangle];
  Surface surface =
      instance == nullptr
          ? local_surface(*region, triangle, ray)
          : place_in_world(local_surface(*region, triangle, instance->in_object_space(ray)),
                           *instance);
  if (dot(surface.smooth_normal, surface.point.normal) < 0)
    surface.smooth_normal = -surface.smooth_normal;
  return surface;
}

}  // namespace ferry
