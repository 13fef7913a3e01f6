#include "render/shade/twin_emitters.h"

#include "geometry/overlap.h"

namespace ferry {
namespace {

// Surfaces at a greater angle only cross, and hide nothing of each other but a line.
constexpr double kLeastCosine = 0.99;

// A landing, about the anchor of the emitter that it is being compared with.
struct AnchoredPlace : LandingPlace {
  AnchoredPlace(const LandingPlace& place, Vec3f its_anchor)
      : LandingPlace(place), anchor(its_anchor) {
    point.position -= to_double(anchor);
  }

  bool has_corners() const {
    return primitive != nullptr && (primitive->is<Triangles>() || primitive->is<MovingTriangles>());
  }
  ExactCorners corners() const {
    ExactCorners p =
        exactly(primitive->is<MovingTriangles>()
                    ? MovingTriangles::corners(*primitive->region, primitive->as<MovingTriangles>(),
                                               primitive->traits.time)
                    : primitive->as<Triangles>().packed.corners());
    if (primitive->pose != nullptr) {
      const Transform to_world = primitive->pose->to_world(primitive->excess);
      for (Vec3d& corner : p) corner = to_world.point(corner);
    }
    for (Vec3d& corner : p) corner -= to_double(anchor);
    return p;
  }

  Vec3f anchor;
};

// How far apart rounding can put a place, and an emitter that was meant to lie in it. `reach`
// bounds the emitter's coordinates. A shadow ray's margin is no measure of that: it grows with the
// ray.
double rounding_between(const AnchoredPlace& place, Vec3d reach) {
  if (place.has_corners()) reach = max(reach, reach_of(place.corners()));
  return max<double>(max_component(reach) * 0x1p-22, place.point.clearance);
}

bool is_hidden(const EmissiveTriangle& row, const AnchoredPlace& place, Vec3d toward_ray) {
  if (place.transmits) return false;
  const ExactCorners p = exactly(row.corners);
  return dot(place.point.position - p[0], toward_ray) >
         rounding_between(place, reach_of(p)) + row.slack.value();
}

bool lies_in(const EmissiveTriangle& row, const AnchoredPlace& place, const PathRay& path,
             float distance) {
  const ExactCorners p = exactly(row.corners);
  const Vec3d normal = normalize_or(doubled_area(p), Vec3d{});
  if (!(abs(dot(normal, to_double(place.point.normal))) > kLeastCosine)) return false;
  const double start = dot(path.ray.start() - to_double(place.anchor) - p[0], normal);
  const double rate = dot(to_double(path.ray.direction), normal);
  if (start * rate >= 0 || (start < 0 && row.both_sides == 0)) return false;

  // By the hit's own distance, since that is what would block a shadow ray.
  const double depth = abs(start) - abs(rate) * distance;
  const Vec3d receiver = to_double(path.from_last_vertex().about(place.anchor).origin);
  const double margin =
      shadow_margin(reach_of(p), p[0] - receiver, double{margin_of_anchor(place.anchor)}) +
      row.slack.value();
  if (depth > margin || depth < -max<double>(margin, place.margin)) return false;
  if (is_hidden(row, place, start > 0 ? normal : -normal)) return false;
  const Vec3d point = place.has_corners() ? well_inside(place.corners(), place.point.position)
                                          : place.point.position;
  return covers(p, point, to_double(place.point.normal));
}

// Zero if the point's own clearance takes a ray past the row.
float clearance_past(const EmissiveTriangle& row, const SurfacePoint& point, const PathRay& path) {
  const ExactCorners p = exactly(row.corners);
  const Vec3d normal = normalize(doubled_area(p));
  const double height = dot(point.position - p[0], normal);
  const double depth = dot(to_double(path.ray.direction), normal) < 0 ? height : -height;
  if (depth <= point.clearance) return 0;
  return to_float(depth / kLeastCosine) + point.clearance + row.slack.value();
}

Vec3d reach_of(const Frame& frame, const AreaLightHit& light) {
  const Box box = frame.lights.box_of(light.emitter);
  return to_double(max(-box.lower, box.upper));
}

double depth_behind(const Frame& frame, const Ray& ray, const SurfacePoint& point,
                    const AreaLightHit& light) {
  const double height =
      dot(point_on_light(frame, ray, light).position - point.position, to_double(point.normal));
  return dot(ray.direction, point.normal) < 0 ? -height : height;
}

// The most margin that a row at this point has, apart from what its size and its slack add.
float margin_at(const Frame& frame, Vec3d point, const Ray& from) {
  const Vec3f position = to_float(point);
  if (!frame.has_fine_rays) return shadow_margin(abs(position), position - from.origin, 0.0f);
  const Vec3f reach = abs(position) * 0x1p-23f + Vec3f{1, 1, 1} * to_float(frame.grid.spacing);
  return shadow_margin(reach, to_float(point - from.start()),
                       margin_of_anchor(abs(position) + reach));
}

}  // namespace

Emission seen_glow(const Frame& frame, const PathRay& path, float distance, const Glow& glow) {
  const ObjectRules& rules = frame.objects;
  if (!rules.sees(path.sight(), glow.object)) return {};
  const bool is_spread = path.kind() == RayKind::kSpread;
  if (rules.has_forks()) {
    const bool is_left_to_others = frame.lights.has_row(glow.id)
                                       ? rules.is_counted({}, path.counted_lights) ||
                                             (is_spread && rules.is_only_sampled(glow.object))
                                       : path.role == PathRay::Role::kDirect;
    if (is_left_to_others) return {};
  }
  return {frame.lights.baked().emission(glow.emission, glow.object),
          is_spread ? frame.lights.triangle_pdf(frame.receiver_of(path), path.ray.direction,
                                                path.behind + distance, glow.id)
                    : 0};
}

bool hides_shot_light(const Frame& frame, const Ray& ray, const HitPrimitive& primitive,
                      const AreaLightHit& light) {
  PerLane<HitPrimitive> primitives;
  primitives.fill(primitive);
  const SurfacePoints points = Surfaces(primitives, widen(ray), frame.grid).point;
  const LandingPlace place{
      {in_lane(points.position, 0), in_lane(points.normal, 0), points.clearance[0]}, &primitive};
  return depth_behind(frame, ray, place.point, light) >
         rounding_between({place, frame.lights.anchor_of(light.emitter)}, reach_of(frame, light)) +
             frame.lights.areas().slack_of(light.emitter);
}

bool hides_shot_light(const Frame& frame, const Ray& ray, const AreaLightHit& first,
                      const AreaLightHit& light) {
  const LandingPlace place{point_on_light(frame, ray, first)};
  return depth_behind(frame, ray, place.point, light) >
         rounding_between({place, frame.lights.anchor_of(light.emitter)},
                          max(reach_of(frame, first), reach_of(frame, light)));
}

std::vector<TwinEmitter> twin_emitters(const Frame& frame, const PathRay& path, const Hit& hit,
                                       const LandingPlace& place) {
  const float margin = margin_at(frame, place.point.position, path.from_last_vertex());
  std::vector<TwinEmitter> twins;
  frame.lights.visit_rows_near(
      place.point.position, frame.time_for_lights(path.key),
      2 * margin + place.margin + place.point.clearance,
      [&](const EmissiveTriangle& row, Vec3f anchor) {
        const AnchoredPlace near(place, anchor);
        if ((hit.is_primitive() && row.id == hit.id) || !lies_in(row, near, path, hit.distance))
          return;
        if (path.is_held_out() && frame.objects.is_holdout(row.object)) return;
        if (frame.objects.is_left_out(path.caught, row.object)) return;
        // A ray that goes on through the surface would meet this row a second time. One that light
        // sampling has no share in can leave the row until then.
        const float clearance = place.transmits ? clearance_past(row, near.point, path) : 0;
        if (clearance > 0 && path.kind() != RayKind::kSpread) return;
        TwinEmitter& twin = twins.emplace_back();
        twin.clearance = clearance;
        twin.origin.traits = frame.lights.baked().traits(row.object);
        twin.emission = seen_glow(frame, path, hit.distance, {row.id, row.object, row.emission});
        if (row.texture.texture == 0) return;
        twin.origin.texture = &frame.lights.texture_of(row.id);
        twin.origin.uv = interpolate(
            row.uvs, to_float(barycentric_weights(path.ray.about(near.anchor), row.corners)));
      });
  return twins;
}

}  // namespace ferry
