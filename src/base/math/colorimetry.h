#pragma once

#include <functional>

#include "base/math/rgb.h"
#include "base/math/vector.h"

// From spectra to colours. The results are the same on every machine.
namespace ferry {

using Spectrum = std::function<double(double nanometers)>;

// The CIE 1931 observer, as fitted by Wyman, Sloan and Shirley (2013).
Vec3d cie_observer(double nanometers);
Vec3d to_xyz(const Spectrum& spectrum);

constexpr Rgb from_xyz(Vec3d c) {
  return {static_cast<float>(dot(c, {3.2404542, -1.5371385, -0.4985314})),
          static_cast<float>(dot(c, {-0.9692660, 1.8760108, 0.0415560})),
          static_cast<float>(dot(c, {0.0556434, -0.2040259, 1.0572252}))};
}

// Planck's law, up to a constant factor.
Spectrum blackbody(double kelvin);

inline constexpr double kColdestKelvin = 1000;
inline constexpr double kHottestKelvin = 40000;

// The colour of a black body between those two temperatures, with a luminance of one. Below about
// 1,900 K it is redder than Rec. 709 can show, and its blue is zero.
Rgb color_of_temperature(double kelvin);

}  // namespace ferry
