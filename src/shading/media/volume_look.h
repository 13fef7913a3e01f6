#pragma once

#include "base/math/rgb.h"
#include "base/math/vector.h"

namespace ferry {

// What a volume's field stands for. Each coefficient is for a unit of the field and a unit of
// length in the world. It is stored in blobs, so it has no padding.
struct VolumeLook {
  static constexpr float kMostAnisotropy = 0.99f;
  static constexpr float kMostCoefficient = 1e12f;

  Rgb extinction() const { return absorption + scattering; }
  // A field that moves is several, each of which fades in and out about its own time.
  float presence_at(float time) const { return max(0.0f, 1 - abs(time - peak_time) * fade_rate); }
  // For a unit of the field and of length, along a ray that has this direction among the voxels.
  float collision_rate(Vec3f direction) const {
    return max(max_component(extinction()), glow_rate > 0 ? glow_rate * length(direction) : 0.0f);
  }

  bool is_sound() const {
    const auto fits = [](float value) { return value >= 0 && value <= kMostCoefficient; };
    const auto all_fit = [&](Rgb c) { return fits(c.r) && fits(c.g) && fits(c.b); };
    return all_fit(absorption) && all_fit(scattering) && all_fit(emission) &&
           all_fit({glow_rate, peak_time, fade_rate}) && abs(anisotropy) <= kMostAnisotropy;
  }

  Rgb absorption;
  Rgb scattering;
  Rgb emission;
  float anisotropy = 0;
  // Rays find a glow only where they collide, so they do that at least so often for a unit of the
  // field and a voxel's length, however clear the volume is.
  float glow_rate = 0;
  float peak_time = 0;
  float fade_rate = 0;
  float unused = 0;
};

}  // namespace ferry
