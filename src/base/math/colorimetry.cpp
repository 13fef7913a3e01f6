#include "base/math/colorimetry.h"

#include <array>

#include "base/math/elementary.h"

namespace ferry {

Vec3d cie_observer(double nanometers) {
  const auto lobe = [&](double peak, double left_width, double right_width) {
    const double width = nanometers < peak ? left_width : right_width;
    return elementary::exp(-square((nanometers - peak) / width) / 2);
  };
  return {1.056 * lobe(599.8, 37.9, 31.0) + 0.362 * lobe(442.0, 16.0, 26.7) -
              0.065 * lobe(501.1, 20.4, 26.2),
          0.821 * lobe(568.8, 46.9, 40.5) + 0.286 * lobe(530.9, 16.3, 31.1),
          1.217 * lobe(437.0, 11.8, 36.0) + 0.681 * lobe(459.0, 26.0, 13.8)};
}

Vec3d to_xyz(const Spectrum& spectrum) {
  constexpr int kFirst = 360;
  static const auto kObserver = [] {
    std::array<Vec3d, 830 - kFirst + 1> table;
    for (size_t i = 0; i < table.size(); ++i) table[i] = cie_observer(kFirst + static_cast<int>(i));
    return table;
  }();
  Vec3d sum;
  int nanometers = kFirst;
  for (const Vec3d& response : kObserver) sum += response * spectrum(nanometers++);
  return sum;
}

Spectrum blackbody(double kelvin) {
  constexpr double kSecondRadiationConstant = 1.4387769e7;  // Nanometre kelvins.
  return [kelvin](double nanometers) {
    const double exponential = elementary::exp(kSecondRadiationConstant / (nanometers * kelvin));
    return kelvin > 0 ? 1 / (square(square(nanometers)) * nanometers * (exponential - 1)) : 0;
  };
}

// A shot may have a million lights, so this interpolates in a table. Colour changes evenly with
// the reciprocal of the temperature, which is measured in mireds.
Rgb color_of_temperature(double kelvin) {
  constexpr double kMiredsInAStep = 5;
  constexpr double kFirstMireds = 1e6 / kHottestKelvin;
  constexpr auto kSteps =
      static_cast<size_t>((1e6 / kColdestKelvin - kFirstMireds) / kMiredsInAStep);
  static const auto kColors = [] {
    std::array<Rgb, kSteps + 1> colors;
    for (size_t step = 0; step <= kSteps; ++step) {
      const double mireds = kFirstMireds + kMiredsInAStep * static_cast<double>(step);
      const Vec3d xyz = to_xyz(blackbody(1e6 / mireds));
      const Rgb color = from_xyz(xyz / xyz.y);
      const Rgb in_gamut = {max(0.0f, color.r), max(0.0f, color.g), max(0.0f, color.b)};
      colors[step] = in_gamut / luminance(in_gamut);
    }
    return colors;
  }();
  const double place =
      (1e6 / clamp(kelvin, kColdestKelvin, kHottestKelvin) - kFirstMireds) / kMiredsInAStep;
  const size_t step = min(static_cast<size_t>(place), kSteps - 1);
  const auto share = static_cast<float>(place - static_cast<double>(step));
  return kColors[step] * (1 - share) + kColors[step + 1] * share;
}

}  // namespace ferry
