#pragma once

#include "base/math/basis.h"
#include "base/math/elementary.h"

// Henyey and Greenstein's phase function. It is its own density over the sphere. Both directions
// point away from the camera, and the anisotropy is the mean cosine between them.
namespace ferry {

template <Real T>
T phase_value(T anisotropy, Vec3<T> before, Vec3<T> after) {
  // This is 1 + g^2 - 2 g cos, in a form that does not cancel at the peak.
  const T spread = length_squared(after - before * anisotropy);
  return (1 - square(anisotropy)) / (4 * kPi * spread * sqrt(spread));
}

template <Real T>
Vec3<T> sample_phase(T anisotropy, Vec3<T> before, Vec2<T> u) {
  // The usual inversion, multiplied out so that it holds where the anisotropy is zero.
  using Double = DoubleOf<T>;
  const Double g = to_double(anisotropy);
  const Double x = 2.0 * to_double(u.x) - 1;
  const Double cosine =
      (x + g) / (1 + g * x) + g * (1 - g * g) * (1 - x * x) / (2 * square(1 + g * x));
  const T sine = to_float(sqrt(max(Double(0), 1 - cosine * cosine)));
  const elementary::SinCos<T> around = elementary::sin_cos_turns(u.y);
  return normalize(BasisOf<T>::around(before).to_world(
      {sine * around.cos, sine * around.sin, to_float(cosine)}));
}

struct PhaseFunction {
  float value(Vec3f before, Vec3f after) const { return phase_value(anisotropy, before, after); }
  Vec3f sample(Vec3f before, Vec2f u) const { return sample_phase(anisotropy, before, u); }

  float anisotropy = 0;
};

}  // namespace ferry
