#pragma once

#include "base/math/rgb.h"
#include "import/pbrt/statement.h"

namespace ferry::pbrt {

// A spectrum becomes RGB in a different way for each thing that it may mean.
enum class SpectrumUse {
  kReflectance,  // A flat spectrum is gray.
  kLight,        // As pbrt does, all but RGB values are scaled to a luminance of one.
  kIndex,        // Of refraction or absorption: its values at three wavelengths.
};

// From a float, an rgb, a blackbody, or a spectrum that is listed, named or in a file.
Rgb to_rgb(const Parameter& parameter, SpectrumUse use, const Context& context);

// The colour that a reflectance has once `change` has been applied at every wavelength of the
// smooth spectrum that pbrt takes it to stand for (Jakob and Hanika 2019).
Rgb change_spectrum(Rgb reflectance, const std::function<double(double)>& change);

// Such as "metal-Cu-eta" or "stdillum-A".
std::optional<Rgb> named_spectrum(std::string_view name);

}  // namespace ferry::pbrt
