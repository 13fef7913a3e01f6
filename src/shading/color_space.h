#pragma once

#include <array>
#include <optional>
#include <string>

#include "base/math/rgb.h"

namespace ferry {

// The primaries in which light is transported and images are written. Both spaces are linear.
enum class ColorSpace { kRec709, kAcescg };

// The CIE x and y of red, green, blue and white.
using Chromaticities = std::array<float, 8>;

struct ColorSpaceFacts {
  std::string interop_id;  // The Color Interop Forum's name, which OpenColorIO configs know.
  std::optional<Chromaticities> chromaticities;
};

inline ColorSpaceFacts facts_of(ColorSpace space) {
  if (space == ColorSpace::kAcescg)
    return {"lin_ap1_scene",
            Chromaticities{0.713f, 0.293f, 0.165f, 0.83f, 0.128f, 0.044f, 0.32168f, 0.33767f}};
  return {"lin_rec709_scene",
          Chromaticities{0.64f, 0.33f, 0.3f, 0.6f, 0.15f, 0.06f, 0.3127f, 0.329f}};
}

// The two whites are matched by the Bradford transform, as in OpenColorIO's ACES configs. Every
// factor is positive and each row adds up to one, so a reflectance stays between zero and one.
template <typename T>
constexpr RgbOf<T> acescg_from_rec709(RgbOf<T> c) {
  return {c.r * 0.61309740f + c.g * 0.33952315f + c.b * 0.04737945f,
          c.r * 0.07019372f + c.g * 0.91635388f + c.b * 0.01345240f,
          c.r * 0.02061559f + c.g * 0.10956977f + c.b * 0.86981463f};
}

// A colour that Rec. 709 cannot show gets a negative channel.
constexpr Rgb to_rec709(Rgb c, ColorSpace from) {
  if (from == ColorSpace::kRec709) return c;
  return {c.r * 1.70505099f - c.g * 0.62179212f - c.b * 0.08325887f,
          c.g * 1.14080474f - c.r * 0.13025642f - c.b * 0.01054832f,
          c.b * 1.15297233f - c.r * 0.02400336f - c.g * 0.12896898f};
}

}  // namespace ferry
