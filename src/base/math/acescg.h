#pragma once

#include "base/math/rgb.h"

namespace ferry {

// The two whites are matched by the Bradford transform, as in OpenColorIO's ACES configs. Every
// factor is positive and each row adds up to one, so a reflectance stays between zero and one.
template <typename T>
constexpr RgbOf<T> acescg_from_rec709(RgbOf<T> c) {
  return {c.r * 0.61309740f + c.g * 0.33952315f + c.b * 0.04737945f,
          c.r * 0.07019372f + c.g * 0.91635388f + c.b * 0.01345240f,
          c.r * 0.02061559f + c.g * 0.10956977f + c.b * 0.86981463f};
}

// A colour that Rec. 709 cannot show gets a negative channel.
template <typename T>
constexpr RgbOf<T> rec709_from_acescg(RgbOf<T> c) {
  return {c.r * 1.70505099f - c.g * 0.62179212f - c.b * 0.08325887f,
          c.g * 1.14080474f - c.r * 0.13025642f - c.b * 0.01054832f,
          c.b * 1.15297233f - c.r * 0.02400336f - c.g * 0.12896898f};
}

// The same for light, which gets enough of each channel that the way back cannot round it below
// zero.
template <typename T>
constexpr RgbOf<T> light_from_acescg(RgbOf<T> c) {
  const T least = max_component(c) * 0x1p-18f;
  return rec709_from_acescg(RgbOf<T>{max(c.r, least), max(c.g, least), max(c.b, least)});
}

}  // namespace ferry
