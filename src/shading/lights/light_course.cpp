#include "shading/lights/light_course.h"

#include "geometry/slab.h"

namespace ferry {

Vec3f LightPose::at_rest(Vec3f direction) const {
  return to_float(normalize_or(to_rest_ * to_double(direction), {0, 0, 1}));
}

Ray LightPose::at_rest(const Ray& ray) const {
  return ray_from(to_rest_ * (ray.start() - to_world_.translation), at_rest(ray.direction), true);
}

Receiver LightPose::at_rest(const Receiver& receiver) const {
  const Ray from = at_rest(Ray{receiver.position, {}, receiver.excess});
  const Vec3d normal = to_world_.linear.transposed_times(to_double(receiver.normal));
  return {from.origin, to_float(normalize_or(normal, {})), receiver.unlinked, from.excess,
          receiver.time};
}

float LightPose::pdf_in_world(float pdf, Vec3f direction) const {
  const double longer = stretch(direction);
  return to_float(pdf * abs(to_rest_.determinant()) / (longer * longer * longer));
}

LightSample LightPose::in_world(LightSample sample) const {
  const Vec3d direction = to_world_.vector(to_double(sample.direction));
  const float longer = to_float(length(direction));
  sample.direction = to_float(normalize_or(direction, {0, 0, 1}));
  if (!sample.is_delta) {
    sample.pdf = pdf_in_world(sample.pdf, sample.direction);
  } else if (sample.distance != kInfinity) {
    sample.radiance = sample.radiance / square(longer);
  }
  sample.distance *= longer * (1 - 0x1p-20f);
  return sample;
}

SurfacePoint LightPose::in_world(const SurfacePoint& point) const {
  const Vec3d position = to_world_.point(point.position);
  const Vec3d stretched = to_rest_.transposed_times(to_double(point.normal));
  const Vec3f normal = to_float(normalize(stretched));
  return {position, normal,
          to_float(point.clearance / length(stretched)) + clearance_at(position, normal, 0.0)};
}

std::unique_ptr<const LightCourse> LightCourse::of(const Light& light, Vec3d scene_origin) {
  if (light.motion.empty()) return nullptr;
  std::vector<Transform> keys(1);
  for (const LightKey& key : light.motion) keys.push_back({key.matrix, key.position});
  Course course(keys);
  if (!course.moves()) return nullptr;
  return std::make_unique<const LightCourse>(std::move(course), place_of(light) - scene_origin);
}

Transform LightCourse::transform_at(double time) const {
  return Transform::translate(pivot_) * course_.at(time) * Transform::translate(-pivot_);
}

Vec3f LightCourse::velocity(Vec3d point, float time) const {
  const double step = time < 0.5f ? 0x1p-12 : -0x1p-12;
  const Vec3d at_rest = transform_at(time).inverse().value_or(Transform{}).point(point);
  return to_float((transform_at(time + step).point(at_rest) - point) / step);
}

Box LightCourse::swept(const Box& box, Vec3f anchor) const {
  if (box.empty()) return box;
  const Vec3d pivot = pivot_ - to_double(anchor);
  const Box about_pivot =
      padded({to_float(to_double(box.lower) - pivot), to_float(to_double(box.upper) - pivot)});
  Box all;
  for (const Course::Leg& leg : course_.legs()) {
    const SweptBox swept(leg, about_pivot);
    for (size_t end = 0; end < 2; ++end)
      all.add({to_float(swept.lower[end] + pivot), to_float(swept.upper[end] + pivot)});
  }
  const Vec3f far = Vec3f{1, 1, 1} * (4 * kMaxCoordinate);
  return intersection(padded(padded(all)), {-far, far});
}

EmitterBounds LightCourse::swept(EmitterBounds bounds, Vec3f anchor) const {
  bounds.box = swept(bounds.box, anchor);
  bounds.is_shaped = false;
  double angle = 0;
  for (const Course::Leg& leg : course_.legs()) angle += leg.most_tilt();
  widen_cone(bounds, angle);
  return bounds;
}

void widen_cone(EmitterBounds& bounds, double radians) {
  if (radians == 0) return;
  const double spread = elementary::acos(double{bounds.cos_spread}) + radians;
  bounds.cos_spread = spread < std::numbers::pi ? to_float(elementary::cos(spread)) : -1;
}

Receivers LightPoses::at_rest(const Receivers& receivers) const {
  PerLane<Receiver> each;
  for (int lane = 0; lane < kLaneCount; ++lane) {
    each[lane] = in_lane(receivers, lane);
    if (poses_[lane]) each[lane] = poses_[lane]->at_rest(each[lane]);
  }
  return {gather(each, &Receiver::position), gather(each, &Receiver::normal), receivers.unlinked,
          gather(each, &Receiver::excess), receivers.time};
}

WideVec3 LightPoses::at_rest(const WideVec3& direction) const {
  return gather([&](int lane) {
    return poses_[lane] ? poses_[lane]->at_rest(in_lane(direction, lane))
                        : in_lane(direction, lane);
  });
}

LightSamples LightPoses::in_world(const LightSamples& samples) const {
  const Mask moved = samples.pdf > 0 && gather([&](int lane) { return poses_[lane].has_value(); });
  const auto bring_back = [&](int lane) {
    return poses_[lane]->in_world(
        LightSample{in_lane(samples.direction, lane), samples.distance[lane],
                    in_lane(samples.radiance, lane), samples.pdf[lane], samples.is_delta[lane]});
  };
  return select(moved, sample_each(moved, bring_back), samples);
}

Floats LightPoses::pdf_in_world(Floats pdf, const WideVec3& direction) const {
  return gather([&](int lane) {
    return poses_[lane] ? poses_[lane]->pdf_in_world(pdf[lane], in_lane(direction, lane))
                        : pdf[lane];
  });
}

}  // namespace ferry
