#pragma once

#include <span>

#include "shading/material/surface_parameters.h"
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
  void convert_reflectances(std::span<SurfaceParameters> surfaces) const {
    if (!is_needed_) return;
    for (SurfaceParameters& one : surfaces) {
      for (Rgb* color : {&one.base_color, &one.specular_color, &one.diffuse_transmission})
        *color = reflectance(*color);
    }
  }

  void convert_reflectances(std::span<SurfaceExtras> extras) const {
    if (!is_needed_) return;
    for (SurfaceExtras& one : extras) {
      one.sheen_color = reflectance(one.sheen_color);
      // White must stay exactly white, since a lane has extras whenever one of its neighbours does.
      if (one.coat_color != Rgb::gray(1)) one.coat_color = reflectance(one.coat_color);
    }
  }

  // The factor that a texel is on an emitter's radiance, once that radiance has been converted.
  Rgb tint(Rgb texel, Rgb radiance) const {
    if (!is_needed_) return texel;
    return acescg_from_rec709(radiance * texel) / acescg_from_rec709(radiance);
  }

 private:
  // One that is beyond Rec. 709 has channels outside [0, 1] until it has been converted.
  static Rgb reflectance(Rgb color) { return saturate(acescg_from_rec709(color)); }

  bool is_needed_;
};

}  // namespace ferry
