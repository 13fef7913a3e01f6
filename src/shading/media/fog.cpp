#include "shading/media/fog.h"

#include "base/math/elementary.h"

namespace ferry {
namespace {

// Below this, 1 - exp(-x) and -log(1 - x) are taken from their series, to keep their precision.
constexpr double kSmall = 1e-4;

// (1 - exp(-x)) / x, the mean of exp(-t) from zero to x.
double mean_decay(double x) {
  if (x < kSmall) return 1 - x / 2 + x * x / 6;
  return (1 - elementary::exp(-x)) / x;
}

double top_of(const FogSettings& settings, Vec3d up, Vec3d scene_origin,
              std::span<const Vec3d> hull) {
  const bool fills_scene = !settings.height && settings.falloff == 0 && !hull.empty();
  if (!fills_scene) return settings.height.value_or(0) - dot(scene_origin, up);
  double top = -kInfinity;
  for (const Vec3d point : hull) top = max(top, dot(point, up));
  return top;
}

}  // namespace

Fog::Fog(const FogSettings& settings, Vec3d scene_origin, std::span<const Vec3d> scene_hull)
    : albedo_(settings.color),
      phase_{settings.anisotropy},
      density_(settings.density),
      falloff_(settings.falloff),
      up_(normalize(settings.up)),
      top_(top_of(settings, up_, scene_origin, scene_hull)) {}

float Fog::transmittance(const Ray& ray, float distance) const {
  return to_float(elementary::exp(-FogProfile(*this, ray).depth_at(distance)));
}

FogProfile::FogProfile(const Fog& fog, const Ray& ray)
    : fog_(fog),
      height_(dot(ray.start(), fog.up_) - fog.top_),
      slope_(dot(to_double(ray.direction), fog.up_)),
      starts_above_(height_ > 0),
      crossing_(kFar) {
  if (starts_above_ ? slope_ < 0 : slope_ > 0) crossing_ = min(-height_ / slope_, kFar);
}

double FogProfile::density_at(double distance) const {
  return fog_.density_ * thinning(height_ + slope_ * distance);
}

double FogProfile::depth_at(double distance) const {
  const double before = min(distance, crossing_);
  const double after = min(distance, kFar) - before;
  if (starts_above_) return fog_.density_ * (thin_length(height_, before) + after);
  return fog_.density_ * (before + thin_length(0, after));
}

double FogProfile::distance_at(double depth) const {
  const double length = depth / fog_.density_;
  if (!starts_above_) {
    if (length <= crossing_) return length;
    return min(crossing_ + thin_distance(0, length - crossing_), kFar);
  }
  const double above = thin_length(height_, crossing_);
  if (length < above) return min(thin_distance(height_, length), crossing_);
  return min(crossing_ + (length - above), kFar);
}

double FogProfile::thinning(double height) const {
  if (height <= 0) return 1;
  return fog_.falloff_ > 0 ? elementary::exp(-height / fog_.falloff_) : 0;
}

// The length of uniform fog that is as deep as this much of the ray, all of it above the top.
double FogProfile::thin_length(double from_height, double distance) const {
  if (fog_.falloff_ == 0 || distance == 0) return 0;
  const double rise = slope_ * distance;
  return thinning(from_height + min(rise, 0.0)) * distance *
         mean_decay(std::abs(rise) / fog_.falloff_);
}

// The inverse of that. The density changes in step with the length, which gives the height.
double FogProfile::thin_distance(double from_height, double length) const {
  if (fog_.falloff_ == 0) return kFar;
  const double at_start = thinning(from_height);
  const double drop = length * slope_ / fog_.falloff_;
  if (drop >= at_start) return kFar;
  if (std::abs(drop) < kSmall * at_start) return length / at_start * (1 + drop / at_start / 2);
  return max(0.0, (-fog_.falloff_ * elementary::log(at_start - drop) - from_height) / slope_);
}

double opacity_of(double depth) { return min(depth * mean_decay(depth), 1.0); }

double depth_of(double opacity) {
  if (opacity < kSmall) return opacity * (1 + opacity / 2 + opacity * opacity / 3);
  return -elementary::log(1 - opacity);
}

}  // namespace ferry
