#pragma once

#include "base/math/vector.h"

// The part of a shot that says how it is seen.
namespace ferry {

inline constexpr double kLeastFov = 1e-4;
inline constexpr double kMostFov = 179.9;

// How much the camera's settings change while its shutter is open.
struct CameraMotion {
  Vec3d position;
  Vec3d look_at;
  Vec3d up;
  double fov = 0;

  friend bool operator==(const CameraMotion&, const CameraMotion&) = default;
};

struct CameraSettings {
  enum class FovAxis { kVertical, kHorizontal, kShorter };

  Vec3d position{0, 0, 0};
  Vec3d look_at{0, 0, -1};
  Vec3d up{0, 1, 0};
  bool mirrored = false;  // The image's right is forward x up; if mirrored, its opposite.
  double fov = 40;        // Degrees.
  FovAxis fov_axis = FovAxis::kVertical;
  double lens_radius = 0;
  double focus_distance = 1;
  double orthographic_height = 0;  // Above zero, rays are parallel and this is the view's height.
  double exposure = 1;             // Multiplies all light.
  // Motion blurs the frame as an open shutter does, and there is none unless the shot has a
  // `shutter`, since a still should be sharp. Give one to a moving camera. Neither gain nor cost
  // was measured. See journal/fog.md.
  CameraMotion motion;
  // The camera sees only what is between two planes, this far along the view. Zero is for none.
  double near_clip = 0;
  double far_clip = 0;
};

struct PixelFilter {
  enum class Shape { kBox, kTriangle, kGaussian };

  Shape shape = Shape::kGaussian;
  double radius = 1.5;  // Pixels. A Gaussian's deviation is a third of it.
};

}  // namespace ferry
