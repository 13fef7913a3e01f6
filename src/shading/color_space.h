#pragma once

#include <array>
#include <optional>
#include <string>

#include "base/math/acescg.h"

namespace ferry {

// The primaries in which light is transported and images are written. Both spaces are linear.
enum class ColorSpace { kRec709, kAcescg };

// The CIE x and y of red, green, blue and white.
using Chromaticities = std::array<float, 8>;

struct ColorSpaceFacts {
  std::string interop_id;  // The Color Interop Forum's name, which OpenColorIO configs know.
  std::optional<Chromaticities> chromaticities;
};

inline constexpr Chromaticities kRec709Primaries{0.64f, 0.33f, 0.3f,    0.6f,
                                                 0.15f, 0.06f, 0.3127f, 0.329f};
inline constexpr Chromaticities kAp1Primaries{0.713f, 0.293f, 0.165f,   0.83f,
                                              0.128f, 0.044f, 0.32168f, 0.33767f};

inline ColorSpaceFacts facts_of(ColorSpace space) {
  if (space == ColorSpace::kAcescg) return {"lin_ap1_scene", kAp1Primaries};
  return {"lin_rec709_scene", kRec709Primaries};
}

constexpr Rgb to_rec709(Rgb c, ColorSpace from) {
  return from == ColorSpace::kRec709 ? c : rec709_from_acescg(c);
}

}  // namespace ferry
