#pragma once

#include <map>

#include "shading/light_groups.h"

// What the keys that every light takes, and a shot's `groups`, mean to the renderer.
namespace ferry {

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

// All that the renderer keeps of a light beside its shape and its colour.
struct LightTraits {
  LightGroup group = 0;
  LightVisibility visibility;

  friend bool operator==(const LightTraits&, const LightTraits&) = default;
};

// The color times the factor, but never brighter than a shot could state. A factor of one changes
// no bit.
Rgb scaled_light(Rgb color, Rgb factor);

// Applies one shot's settings to each of its lights.
class LightControls {
 public:
  LightControls() = default;
  explicit LightControls(const Shot& shot);

  // One of a light's colours, after its exposure, its temperature and its group's gain and tint.
  Rgb color(Rgb stated, const Light& light) const;
  LightTraits traits(const Light& light) const;
  // Multiplies what baked surfaces emit, since they are in the default group.
  Rgb baked_factor() const { return factor_of(LightGroups::kDefault); }

 private:
  Rgb factor_of(std::string_view group) const;

  LightGroups groups_;
  std::map<std::string, Rgb, std::less<>> factors_;  // By the name of the group.
};

}  // namespace ferry
