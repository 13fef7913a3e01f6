#include "base/warp.h"
#include "shading/lights/flat_view.h"

namespace ferry {
namespace {

Vec3d doubled_area_vector(const Corners& p) {
  return cross(to_double(p[1]) - to_double(p[0]), to_double(p[2]) - to_double(p[0]));
}

// A triangle, with the receiver at zero.
struct TriangleView : FlatView {
  TriangleView(const Corners& p, Vec3f eye)
      : a(to_double(p[0]) - to_double(eye)),
        b(to_double(p[1]) - to_double(eye)),
        c(to_double(p[2]) - to_double(eye)),
        normal(cross(b - a, c - a)) {
    area = length(normal) / 2;
    normal = normal / (2 * area);
    height = -dot(a, normal);
    margin = shadow_margin(to_double(max(max(abs(p[0]), abs(p[1])), abs(p[2]))), a);
  }

  double longest_edge_squared() const {
    return max(max(length_squared(b - a), length_squared(c - b)), length_squared(a - c));
  }
  // Whether its centroid is closer than its longest edge is long.
  bool is_near() const { return length_squared(a + b + c) < 9 * longest_edge_squared(); }

  Vec3d a, b, c;
  Vec3d normal;
};

// A triangle's image on the unit sphere.
class SphericalTriangle {
 public:
  explicit SphericalTriangle(const TriangleView& view)
      : a_(normalize(view.a)),
        b_(normalize(view.b)),
        c_(normalize(view.c)),
        volume_(std::abs(dot(a_, cross(b_, c_)))),
        one_plus_ab_(1 + dot(a_, b_)),
        ac_plus_bc_(dot(a_ + b_, c_)),
        // Van Oosterom and Strackee (1983).
        half_solid_angle_(elementary::atan2(static_cast<float>(volume_),
                                            static_cast<float>(one_plus_ab_ + ac_plus_bc_))) {}

  float pdf() const { return 0.5f / half_solid_angle_; }

  // Arvo's method (1995) in the half-angle form of Peters (2021): cut off the share u.x of the
  // area by an arc from b to a point on the side ac, and then go along that arc.
  Vec3d sample(Vec2f u) const {
    const auto half = elementary::sin_cos(double{half_solid_angle_} * u.x);
    const Vec3d bisector =
        a_ * (volume_ * half.cos - ac_plus_bc_ * half.sin) + c_ * (one_plus_ab_ * half.sin);
    const Vec3d cut = bisector * (2 * dot(a_, bisector) / length_squared(bisector)) - a_;
    const double cos_arc = dot(b_, cut);
    const double cos_part = mix(1.0, cos_arc, double{u.y});
    const double sine_ratio = std::sqrt(u.y * (1 + cos_part) / (1 + cos_arc));
    return b_ * (cos_part - sine_ratio * cos_arc) + cut * sine_ratio;
  }

 private:
  Vec3d a_, b_, c_;
  double volume_;
  double one_plus_ab_;
  double ac_plus_bc_;
  float half_solid_angle_;
};

}  // namespace

std::optional<ShapeSample> EmitterTriangle::sample(const Receiver& receiver, Vec2f u,
                                                   bool two_sided) const {
  const TriangleView view(corners, receiver.position);
  if (!view.is_lit(two_sided)) return std::nullopt;
  if (!view.is_near()) {
    const Vec2f weights = sample_triangle(u);
    return view.area_sample(view.a + (view.b - view.a) * weights.x + (view.c - view.a) * weights.y);
  }
  const SphericalTriangle image(view);
  const Vec3d direction = image.sample(u);
  const double distance = -view.height / dot(direction, view.normal);
  if (!(distance > 0)) return std::nullopt;
  return ShapeSample{to_float(direction), view.shadow_distance(distance), image.pdf()};
}

float EmitterTriangle::pdf(const Receiver& receiver, Vec3f /*direction*/, float distance) const {
  const TriangleView view(corners, receiver.position);
  if (!view.is_clear()) return 0;
  return view.is_near() ? SphericalTriangle(view).pdf() : view.area_pdf(distance);
}

EmitterBounds EmitterTriangle::bounds(bool two_sided) const {
  const Vec3d normal = doubled_area_vector(corners);
  return flat_bounds(box(), to_float(normalize_or(normal, {0, 0, 1})), length(normal) / 2,
                     two_sided);
}

std::optional<float> EmitterTriangle::intersect(const Ray& ray) const {
  const auto in_every_lane = [](Vec3f p) {
    return Point8{{broadcast(p.x), broadcast(p.y), broadcast(p.z)}};
  };
  const TriangleRay sheared(ray);
  const uint32_t passed = pass_edges(sheared, in_every_lane(corners[0]), in_every_lane(corners[1]),
                                     in_every_lane(corners[2]));
  if (passed == 0) return std::nullopt;
  const CornerLanes lanes = {to_lanes(corners[0]), to_lanes(corners[1]), to_lanes(corners[2])};
  const Interval inside = cross_own_box(sheared, lanes);
  if (inside.empty()) return std::nullopt;
  const float distance = hit_distance(sheared, lanes, inside);
  return distance > 0 ? std::optional(distance) : std::nullopt;
}

SurfacePoint EmitterTriangle::surface(const Ray& ray) const {
  const TriangleView view(corners, {});
  const Vec3d weights = barycentric_weights(ray, corners);
  const Vec3d position = view.a * weights.x + view.b * weights.y + view.c * weights.z;
  const Vec3f normal = normalize_or(to_float(view.normal), -ray.direction);
  return {position, normal, clearance_at(position, normal, std::sqrt(view.longest_edge_squared()))};
}

}  // namespace ferry
