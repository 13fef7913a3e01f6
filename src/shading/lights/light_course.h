#pragma once

#include <memory>

#include "geometry/course.h"
#include "shading/lights/emitter_bounds.h"
#include "shading/lights/light_sample.h"

// A light of a shot that moves is kept *at rest*, as it is when the shutter opens. Rays and
// receivers are taken there, and what they find is brought back, so every type of light can move.
namespace ferry {

// Where one light is at one time. Both of its sides are in scene space.
class LightPose {
 public:
  explicit LightPose(const Transform& to_world)
      : to_world_(to_world), to_rest_(to_world.linear.inverse()) {}

  // Directions keep their unit length.
  Vec3f at_rest(Vec3f direction) const;
  Ray at_rest(const Ray& ray) const;
  Receiver at_rest(const Receiver& receiver) const;
  // How much longer a distance in this direction of the world is at rest.
  float stretch(Vec3f direction) const { return to_float(length(to_rest_ * to_double(direction))); }

  float pdf_in_world(float pdf, Vec3f direction) const;
  LightSample in_world(LightSample sample) const;
  SurfacePoint in_world(const SurfacePoint& point) const;

 private:
  Transform to_world_;
  Matrix3d to_rest_;
};

class LightCourse {
 public:
  // Null if it stands still.
  static std::unique_ptr<const LightCourse> of(const Light& light, Vec3d scene_origin);
  LightCourse(Course course, Vec3d pivot) : course_(std::move(course)), pivot_(pivot) {}

  Transform transform_at(double time) const;
  LightPose at(float time) const { return LightPose(transform_at(time)); }
  // Of the light's point that is there at that time, in lengths for the whole shutter.
  Vec3f velocity(Vec3d point, float time) const;
  // These hold for the whole shutter what those hold at rest. All are about the anchor.
  Box swept(const Box& box, Vec3f anchor) const;
  EmitterBounds swept(EmitterBounds bounds, Vec3f anchor) const;

  size_t resident_bytes() const { return sizeof(*this) + course_.legs().size_bytes(); }

 private:
  Course course_;  // About the pivot.
  Vec3d pivot_;
};

// The pose of each lane's light, at its receiver's time.
class LightPoses {
 public:
  // `course_of(lane)` is null for a light that stands still.
  LightPoses(Mask lanes, const Receivers& receivers, auto course_of) {
    for (const int lane : lanes) {
      if (const LightCourse* course = course_of(lane))
        poses_[lane] = course->at(receivers.time[lane]);
    }
  }

  Receivers at_rest(const Receivers& receivers) const;
  WideVec3 at_rest(const WideVec3& direction) const;
  LightSamples in_world(const LightSamples& samples) const;
  Floats pdf_in_world(Floats pdf, const WideVec3& direction) const;

 private:
  PerLane<std::optional<LightPose>> poses_;
};

// Widens the cone, so that it holds for an emitter that turns by up to this angle.
void widen_cone(EmitterBounds& bounds, double radians);

}  // namespace ferry
