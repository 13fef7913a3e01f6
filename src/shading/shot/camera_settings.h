#pragma once

#include <array>
#include <vector>

#include "base/math/vector.h"

// The part of a shot that says how it is seen.
namespace ferry {

inline constexpr double kLeastFov = 1e-4;
inline constexpr double kMostFov = 179.9;
inline constexpr size_t kMaxCameraKeys = 127;  // Between the shutter's opening and its closing.

using FilmShift = std::array<double, 2>;

// How far the camera's settings are from what they were as its shutter opened.
struct CameraChange {
  Vec3d position;
  Vec3d look_at;
  Vec3d up;
  double fov = 0;
  double orthographic_height = 0;
  double lens_radius = 0;
  double focus_distance = 0;
  FilmShift shift{};

  // Adds that share of another change.
  void add(const CameraChange& other, double share) {
    position += other.position * share;
    look_at += other.look_at * share;
    up += other.up * share;
    fov += other.fov * share;
    orthographic_height += other.orthographic_height * share;
    lens_radius += other.lens_radius * share;
    focus_distance += other.focus_distance * share;
    for (size_t i = 0; i < shift.size(); ++i) shift[i] += other.shift[i] * share;
  }

  friend bool operator==(const CameraChange&, const CameraChange&) = default;
};

struct CameraKey : CameraChange {
  double time = 0;  // The shutter opens at 0 and closes at 1.

  friend bool operator==(const CameraKey&, const CameraKey&) = default;
};

// The change by the time that the shutter closes. The camera goes evenly from key to key.
struct CameraMotion : CameraChange {
  std::vector<CameraKey> via;  // In order of time.

  CameraChange at(double time) const;

  // Visits the change at each key, and that at the end.
  void for_each_change(const auto& visit) {
    for (CameraChange& key : via) visit(key);
    visit(*this);
  }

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
  // `shutter`, since a still should be sharp. Give one to a moving camera. See journal/fog.md.
  CameraMotion motion;
  // The camera sees only what is between two planes, this far along the view. Zero is for none.
  double near_clip = 0;
  double far_clip = 0;
  // Moves the frame to the right and up on the film, in lengths of the side that `fov` spans.
  FilmShift shift{};
  double pixel_aspect = 1;  // A pixel's width over its height.

  // The camera of a picture that shows only this part of the motion: as it is at `from`, and moving
  // until `to`.
  CameraSettings during(double from, double to) const;
};

struct PixelFilter {
  enum class Shape { kBox, kTriangle, kGaussian };

  Shape shape = Shape::kGaussian;
  double radius = 1.5;  // Pixels. A Gaussian's deviation is a third of it.
};

}  // namespace ferry
