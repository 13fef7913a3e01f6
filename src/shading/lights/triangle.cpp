#include "base/sampling/warp.h"
#include "shading/lights/flat_view.h"
#include "shading/lights/triangle_hit.h"

namespace ferry {
namespace {

Vec3d doubled_area_vector(const Corners& p) {
  return cross(to_double(p[1]) - to_double(p[0]), to_double(p[2]) - to_double(p[0]));
}

// A triangle, with the receiver at zero.
template <Real T>
struct TriangleView : FlatView<T> {
  using Double = DoubleOf<T>;

  TriangleView(const CornersOf<T>& p, Vec3<T> eye, T slack = 0, T anchor_margin = 0)
      : a(to_double(p[0]) - to_double(eye)),
        b(to_double(p[1]) - to_double(eye)),
        c(to_double(p[2]) - to_double(eye)),
        normal(cross(b - a, c - a)) {
    this->area = length(normal) / 2;
    normal = normal / (2 * this->area);
    this->height = -dot(a, normal);
    this->margin = shadow_margin(to_double(max(max(abs(p[0]), abs(p[1])), abs(p[2]))), a,
                                 to_double(anchor_margin)) +
                   to_double(slack);
  }

  Double longest_edge_squared() const {
    return max(max(length_squared(b - a), length_squared(c - b)), length_squared(a - c));
  }
  // Whether its centroid is closer than its longest edge is long.
  auto is_near() const { return length_squared(a + b + c) < 9 * longest_edge_squared(); }

  Vec3<Double> a, b, c;
  Vec3<Double> normal;
};

// A triangle's image on the unit sphere.
template <Real T>
class SphericalTriangle {
 public:
  using Double = DoubleOf<T>;

  explicit SphericalTriangle(const TriangleView<T>& view)
      : a_(normalize(view.a)),
        b_(normalize(view.b)),
        c_(normalize(view.c)),
        volume_(abs(dot(a_, cross(b_, c_)))),
        one_plus_ab_(1 + dot(a_, b_)),
        ac_plus_bc_(dot(a_ + b_, c_)),
        // Van Oosterom and Strackee (1983).
        half_solid_angle_(
            elementary::atan2(to_float(volume_), to_float(one_plus_ab_ + ac_plus_bc_))) {}

  T pdf() const { return 0.5f / half_solid_angle_; }

  // Arvo's method (1995) in the half-angle form of Peters (2021): cut off the share u.x of the
  // area by an arc from b to a point on the side ac, and then go along that arc.
  Vec3<Double> sample(Vec2<T> u) const {
    const auto half = elementary::sin_cos(to_double(half_solid_angle_) * to_double(u.x));
    const Vec3<Double> bisector =
        a_ * (volume_ * half.cos - ac_plus_bc_ * half.sin) + c_ * (one_plus_ab_ * half.sin);
    const Vec3<Double> cut = bisector * (2 * dot(a_, bisector) / length_squared(bisector)) - a_;
    const Double along = to_double(u.y);
    const Double cos_arc = dot(b_, cut);
    const Double cos_part = mix(Double(1), cos_arc, along);
    const Double sine_ratio = sqrt(along * (1 + cos_part) / (1 + cos_arc));
    return b_ * (cos_part - sine_ratio * cos_arc) + cut * sine_ratio;
  }

 private:
  Vec3<Double> a_, b_, c_;
  Double volume_;
  Double one_plus_ab_;
  Double ac_plus_bc_;
  T half_solid_angle_;
};

}  // namespace

[[gnu::flatten]] ShapeSampleOf<Floats> EmitterTriangle::sample(
    Mask lanes, const PerLane<const Corners*>& triangles, const Receivers& receivers, WideVec2 u,
    Mask two_sided, Floats slack, Floats anchor_margin) {
  const auto corner = [&](int i) {
    return gather([&](int lane) { return (*triangles[lane])[i]; });
  };
  const TriangleView<Floats> view({corner(0), corner(1), corner(2)}, receivers.position, slack,
                                  anchor_margin);
  const Mask lit = lanes && view.is_lit(two_sided);
  const WideVec2 weights = sample_triangle(u);
  ShapeSampleOf<Floats> sample = view.area_sample(
      view.a + (view.b - view.a) * to_double(weights.x) + (view.c - view.a) * to_double(weights.y));
  if (const Mask near = lit && view.is_near(); any(near)) {
    const SphericalTriangle image(view);
    const Vec3<Doubles> direction = image.sample(u);
    const Doubles distance = -view.height / dot(direction, view.normal);
    sample = {select(near, to_float(direction), sample.direction),
              select(near, view.shadow_distance(distance), sample.distance),
              select(near, select(distance > 0, image.pdf(), 0), sample.pdf)};
  }
  sample.pdf = select(lit, sample.pdf, 0);
  return sample;
}

float EmitterTriangle::pdf(const Receiver& receiver, Vec3f /*direction*/, float distance,
                           float slack) const {
  const TriangleView<float> view(corners, receiver.position, slack + own_slack, anchor_margin);
  if (!view.is_clear()) return 0;
  return view.is_near() ? SphericalTriangle(view).pdf() : view.area_pdf(distance);
}

double EmitterTriangle::solid_angle(Vec3f eye) const {
  const TriangleView<float> view(corners, eye, own_slack, anchor_margin);
  return view.is_clear() ? 1 / SphericalTriangle(view).pdf() : 0;
}

EmitterBounds EmitterTriangle::bounds(bool two_sided) const {
  const Vec3d normal = doubled_area_vector(corners);
  return flat_bounds(box(), to_float(normalize_or(normal, {0, 0, 1})), length(normal) / 2,
                     two_sided);
}

float EmitterTriangle::shadow_distance(const Ray& ray, float distance) const {
  const TriangleView<float> view(corners, ray.origin, own_slack, anchor_margin);
  return view.is_clear() ? view.shadow_distance(distance) : distance;
}

std::optional<float> EmitterTriangle::intersect(const Ray& ray) const {
  return hit_emitter(corners, ray, SlabRay(ray), kInfinity);
}

SurfacePoint EmitterTriangle::surface(const Ray& ray) const {
  const TriangleView<float> view(corners, {});
  const Vec3d weights = barycentric_weights(ray, corners);
  const Vec3d position = view.a * weights.x + view.b * weights.y + view.c * weights.z;
  const Vec3f normal = normalize_or(to_float(view.normal), -ray.direction);
  return {position, normal, clearance_at(position, normal, std::sqrt(view.longest_edge_squared()))};
}

}  // namespace ferry
