#pragma once

#include <span>

#include "geometry/ray.h"
#include "shading/media/phase_function.h"
#include "shading/shot/shot.h"

namespace ferry {

// A shot's fog. It is uniform up to some height, and above that it ends or thins exponentially. All
// that a ray needs of it has a closed form, so it belongs to no region and a ray carries nothing
// for it. It dims all colours alike.
class Fog {
 public:
  // `scene_hull` is in scene space, whose zero is at `scene_origin` in the shot's coordinates.
  Fog(const FogSettings& settings, Vec3d scene_origin, std::span<const Vec3d> scene_hull);

  bool is_there() const { return density_ > 0; }
  Rgb albedo() const { return albedo_; }
  PhaseFunction phase() const { return phase_; }

  // The share of light that gets through to `distance`, which may be infinite.
  float transmittance(const Ray& ray, float distance) const;

 private:
  friend class FogProfile;

  Rgb albedo_;
  PhaseFunction phase_;
  double density_;
  double falloff_;
  Vec3d up_;
  double top_;  // Of the uniform part, along `up_` in scene space.
};

// The fog along one ray, whose direction has unit length.
class FogProfile {
 public:
  // Stands for infinity.
  static constexpr double kFar = 1e30;

  FogProfile(const Fog& fog, const Ray& ray);

  // Beyond this distance there is no fog.
  double end() const { return starts_above_ || fog_.falloff_ > 0 ? kFar : crossing_; }
  double density_at(double distance) const;
  // The optical depth: the integral of the density from the ray's origin.
  double depth_at(double distance) const;
  // The inverse of that. It is kFar if the ray never gets so deep.
  double distance_at(double depth) const;

 private:
  // These three measure in the density of the uniform part.
  double thinning(double height) const;
  double thin_length(double from_height, double distance) const;
  double thin_distance(double from_height, double length) const;

  const Fog& fog_;
  double height_;  // Of the ray's origin over the uniform part's top.
  double slope_;
  bool starts_above_;
  double crossing_;  // How far off the ray passes that top, or kFar.
};

// The share of light that fog of this optical depth scatters or absorbs, and its inverse.
double opacity_of(double depth);
double depth_of(double opacity);

}  // namespace ferry
