#include "render/twin_emitters.h"

#include <tuple>

namespace ferry {
namespace {

// Surfaces at a greater angle only cross, and hide nothing of each other but a line.
constexpr double kLeastCosine = 0.99;

using WorldCorners = std::array<Vec3d, 3>;

WorldCorners in_double(const Corners& p) {
  return {to_double(p[0]), to_double(p[1]), to_double(p[2])};
}

Vec3d reach_of(const WorldCorners& p) { return max(max(abs(p[0]), abs(p[1])), abs(p[2])); }

Vec3d doubled_area(const WorldCorners& p) { return cross(p[1] - p[0], p[2] - p[0]); }

// Moves a point of a triangle so far from its edges that no rounding puts it in a neighbour.
Vec3d well_inside(const HitTriangle& triangle, Vec3d point) {
  WorldCorners p = in_double(triangle.region->corners(*triangle.triangle));
  if (triangle.pose != nullptr) {
    const Transform to_world = triangle.pose->to_world();
    for (Vec3d& corner : p) corner = to_world.point(corner);
  }
  const Vec3d area = doubled_area(p);
  const double rounding = shadow_margin(reach_of(p), Vec3d{});
  Vec3d weights;
  for (int i = 0; i < 3; ++i) {
    const Vec3d from = p[(i + 1) % 3];
    const Vec3d edge = p[(i + 2) % 3] - from;
    weights[i] = max(dot(cross(edge, point - from), area) / length_squared(area),
                     min(1.0 / 3, rounding * length(edge) / length(area)));
  }
  return interpolate(p, weights / (weights.x + weights.y + weights.z));
}

// Whether the line through a point meets a triangle. If it runs through an edge or a corner, it
// meets just one of the triangles that share it.
bool covers(const WorldCorners& p, Vec3d point, Vec3d direction) {
  const auto is_left = [&](Vec3d a, Vec3d b) {
    const double side = dot(direction, cross(a - point, b - point));
    return side != 0 ? side > 0 : std::tie(a.x, a.y, a.z) < std::tie(b.x, b.y, b.z);
  };
  const bool first = is_left(p[0], p[1]);
  return is_left(p[1], p[2]) == first && is_left(p[2], p[0]) == first;
}

bool lies_in(const EmissiveTriangle& row, const LandingPlace& place, const PathRay& path,
             float distance) {
  const WorldCorners p = in_double(row.corners);
  const Vec3d normal = normalize_or(doubled_area(p), Vec3d{});
  if (!(abs(dot(normal, to_double(place.point.normal))) > kLeastCosine)) return false;
  const double start = dot(to_double(path.ray.origin) - p[0], normal);
  const double rate = dot(to_double(path.ray.direction), normal);
  if (start * rate >= 0 || (start < 0 && row.both_sides == 0)) return false;

  // By the hit's own distance, since that is what would block a shadow ray.
  const double depth = abs(start) - abs(rate) * distance;
  const double margin =
      shadow_margin(reach_of(p), p[0] - to_double(path.last_vertex())) + row.slack.value();
  if (depth > margin || depth < -max<double>(margin, place.margin)) return false;
  const double clear = dot(place.point.position - p[0], start > 0 ? normal : -normal);
  if (place.transmits && clear > place.point.clearance) return false;
  const Vec3d point = place.triangle != nullptr ? well_inside(*place.triangle, place.point.position)
                                                : place.point.position;
  return covers(p, point, to_double(place.point.normal));
}

bool is_off_camera(const ObjectRules& rules, NameKey object) {
  const ObjectFilter* filter = rules.camera_filter();
  return rules.is_holdout(object) || (filter != nullptr && filter->ignores(object));
}

}  // namespace

std::vector<TwinEmitter> twin_emitters(const Frame& frame, const PathRay& path, const Hit& hit,
                                       const LandingPlace& place) {
  const Vec3f position = to_float(place.point.position);
  const float margin = shadow_margin(abs(position), position - path.last_vertex());
  std::vector<TwinEmitter> twins;
  frame.lights.visit_rows_near(
      position, 2 * margin + place.margin + place.point.clearance,
      [&](const EmissiveTriangle& row) {
        if ((hit.is_triangle() && row.id == hit.id) || !lies_in(row, place, path, hit.distance))
          return;
        if (path.bounce == 0 && is_off_camera(frame.objects, row.object)) return;
        TwinEmitter& twin = twins.emplace_back();
        twin.emission.radiance = frame.lights.baked_emission(row.emission);
        if (path.kind() == RayKind::kSpread) {
          twin.emission.pdf = frame.lights.triangle_pdf(path.receiver(), path.ray.direction,
                                                        path.extras.span + hit.distance, row.id);
        }
        if (row.texture.texture == 0) return;
        twin.origin.texture = &row.texture;
        twin.origin.uv = interpolate(row.uvs, to_float(barycentric_weights(path.ray, row.corners)));
      });
  return twins;
}

}  // namespace ferry
