#pragma once

#include "base/math/elementary.h"
#include "shading/shot.h"

// What a light's `exposure`, `visible_to_camera` and `casts_shadows` mean to the renderer.
namespace ferry {

// One of a light's colours, after its exposure. It is never brighter than a shot could state.
inline Rgb exposed(Rgb color, const Light& light) {
  if (light.exposure == 0) return color;
  constexpr float kBrightest = 1e24f;
  const Rgb scaled = color * to_float(elementary::exp2(double{light.exposure}));
  return {min(scaled.r, kBrightest), min(scaled.g, kBrightest), min(scaled.b, kBrightest)};
}

enum class RayKind : uint8_t {
  kCamera,
  kSpecular,  // From a mirror or smooth glass, where no light can be sampled.
  kSpread,    // From any other surface. It competes with light sampling.
};

// Which rays can meet a light.
struct LightVisibility {
  bool to_camera = true;
  bool casts_shadows = true;

  static LightVisibility of(const Light& light) {
    return {light.visible_to_camera, light.casts_shadows};
  }

  // A spread ray can be blocked on its way, which would bring the shadow back. So a light that
  // casts none is left to light sampling alone.
  bool is_met_by(RayKind ray) const {
    if (ray == RayKind::kCamera) return to_camera;
    return ray == RayKind::kSpecular || casts_shadows;
  }

  friend bool operator==(LightVisibility, LightVisibility) = default;
};

}  // namespace ferry
