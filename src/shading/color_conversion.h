#pragma once

#include <array>

#include "shading/lights/light_controls.h"
#include "shading/material/parameter_table.h"
#include "shading/shot/shot.h"

namespace ferry {

// Takes the colours of a scene and a shot, which are in Rec. 709, into the shot's colour space.
// Each is converted where shading uses it, after its textures, so one bake serves both spaces. In a
// shot that needs no conversion, every colour keeps its bits.
class ColorConversion {
 public:
  explicit ColorConversion(const Shot& shot)
      : is_needed_(shot.color_space == ColorSpace::kAcescg && shot.convert_colors) {}

  template <typename T>
  RgbOf<T> operator()(const RgbOf<T>& color) const {
    return is_needed_ ? acescg_from_rec709(color) : color;
  }

  // Emission is left alone, since it is converted with the light of every other source.
  template <typename Record, size_t kCount>
  void convert_reflectances(std::array<Record, kCount>& records) const {
    if (!is_needed_) return;
    for_each_parameter<Record>([&]<typename Row>(const Row& parameter) {
      if constexpr (Row::kIsColor) {
        if (parameter.rules.is_light) return;
        for (Record& one : records) {
          Rgb& color = one.*parameter.member;
          // An extra's default must stay exact: a lane has extras whenever a neighbour does. Those
          // that are not grey are of hair, which has extras of its own.
          const Rgb usual = Record{}.*parameter.member;
          if (std::is_same_v<Record, SurfaceParameters> || color != Rgb::gray(usual.r))
            color = reflectance(color);
        }
      }
    });
  }

  // An emitter's radiance under a texel, which may be beyond the shot's gamut.
  Rgb textured(Rgb radiance, Rgb texel) const {
    return is_needed_ ? filtered_light(radiance, texel) : radiance * clipped(texel);
  }

  // The factor that a texel is on an emitter's radiance, once that radiance has been converted.
  Rgb tint(Rgb texel, Rgb radiance) const {
    if (!is_needed_) return clipped(texel);
    return acescg_from_rec709(textured(radiance, texel)) / acescg_from_rec709(radiance);
  }

 private:
  static Rgb clipped(Rgb c) { return {max(c.r, 0.0f), max(c.g, 0.0f), max(c.b, 0.0f)}; }
  // One that is beyond Rec. 709 has channels outside [0, 1] until it has been converted.
  static Rgb reflectance(Rgb color) { return saturate(acescg_from_rec709(color)); }

  bool is_needed_;
};

}  // namespace ferry
