#pragma once

#include <functional>
#include <map>
#include <memory>

#include "base/name_id.h"
#include "shading/lights/light_filters.h"
#include "shading/lights/light_groups.h"
#include "shading/lights/link_sets.h"

// What the keys that every light takes, and a shot's `groups`, mean to the renderer.
namespace ferry {

enum class RayKind : uint8_t {
  kCamera,
  kSpecular,  // From a mirror or smooth glass, where no light can be sampled.
  kSpread,    // From any other surface. It competes with light sampling.
};

// All that the renderer keeps of a light beside its shape and its colour.
struct LightTraits {
  LightGroup group = 0;
  LinkSet receivers = 0;
  LinkSet blockers = 0;
  bool visible_to_camera : 1 = true;
  bool visible_in_reflections : 1 = true;
  bool casts_shadows : 1 = true;
  bool opaque : 1 = true;
  bool is_only_mirrored : 1 = false;  // It is the ball of a lamp, and that lamp is sampled for it.
  bool is_of_the_shot : 1 = false;    // If not, it is a surface or a volume that glows.
  bool visible_in_mirrors : 1 = true;
  float diffuse = 1;
  float specular = 1;
  LightFilter filter = 0;

  // A spread ray takes the factor that all lobes have, and the surplus for its specular share.
  // Light sampling adds what that leaves.
  float shared_factor() const { return min(diffuse, specular); }
  float specular_surplus() const { return specular - shared_factor(); }
  float factor_along(RayKind ray) const {
    if (ray == RayKind::kCamera) return 1;
    return ray == RayKind::kSpecular ? specular : shared_factor();
  }

  bool blocks_light() const { return casts_shadows && opaque; }
  bool shows_in_mirrors() const { return visible_in_reflections && visible_in_mirrors; }

  // A spread ray is stopped by every object and may come from any lobe, so it cannot honour these
  // controls. Such a light is left to light sampling alone, and is dark to spread rays.
  bool is_only_sampled() const {
    return !casts_shadows || !shows_in_mirrors() || blockers != 0 || is_only_mirrored;
  }

  // `unlinked` has the sets of receivers that lack the object which the ray left.
  bool shines_along(RayKind ray, LinkMask unlinked) const {
    if (ray == RayKind::kCamera) return visible_to_camera;
    if (unlinked.has(receivers)) return false;
    return ray == RayKind::kSpecular ? shows_in_mirrors() : !is_only_sampled();
  }

  // Whether a ray lands on the light's shape. A spread ray must agree with shadow rays, which are
  // its rivals. Any other passes through a light that is dark to it, and shows no black shape.
  bool stops(RayKind ray, LinkMask unlinked) const {
    return ray == RayKind::kSpread && opaque ? casts_shadows : shines_along(ray, unlinked);
  }

  friend bool operator==(const LightTraits&, const LightTraits&) = default;
};

// The color times the factor, but never brighter than a shot could state. A factor of one changes
// no bit.
Rgb scaled_light(Rgb color, Rgb factor);

// The same for colours as they are stated, with a negative channel if they are beyond Rec. 709. The
// result has none once it is in `gamut`, and its average is positive unless it is black.
Rgb scaled_light(Rgb stated, Rgb factor, ColorSpace gamut);

// A light times a texel or a tint, where both are within the shot's gamut already.
Rgb filtered_light(Rgb light, Rgb filter);

inline bool is_beyond_rec709(Rgb color) { return min(min(color.r, color.g), color.b) < 0; }

// The object of the scene that a light lies on, or zero.
NameKey object_under(const Light& light);

// What a shot's `objects` say of the object that an area light is a part of.
struct AreaLightVisibility {
  bool is_hidden = false;
  bool is_off_camera = false;
};

// Applies one shot's settings to each of its lights.
class LightControls {
 public:
  // It is given an area light's `object_under`.
  using VisibilityFinder = std::function<AreaLightVisibility(NameKey)>;

  LightControls() : LightControls(Shot{}) {}
  // `receivers` is that of the lists of `illuminates`, and is needed only if the shot has any.
  explicit LightControls(
      const Shot& shot, VisibilityFinder find_visibility = {},
      std::shared_ptr<const LinkTable> receivers = std::make_shared<LinkTable>());

  // One of a light's colours, after its exposure, its temperature and its group's gain and tint.
  Rgb color(Rgb stated, const Light& light) const {
    return color(stated, light, factor_of(LightGroups::name_of(light)));
  }
  // The same, with another factor than its group's.
  Rgb color(Rgb stated, const Light& light, Rgb factor) const;
  LightTraits traits(const Light& light) const;
  AreaLightVisibility visibility_of(const Light& light) const;
  const std::shared_ptr<const LinkTable>& receiver_table() const { return receiver_table_; }
  const std::shared_ptr<const LightFilters>& filters() const { return filters_; }
  const LightGroups& groups() const { return groups_; }
  // Its gain times its tint.
  Rgb factor_of(std::string_view group) const;
  // Lights are clipped to it.
  ColorSpace gamut() const { return gamut_; }
  // Whether every ray is cast as the shutter opens, when no light has moved yet.
  bool shows_only_the_start() const { return shows_only_the_start_; }
  // If not, the light must give the very bits that a still one would.
  bool sees_vary(const Light& light) const;

 private:
  VisibilityFinder find_visibility_;
  bool takes_acescg_;  // Its colours are in ACEScg as they are stated, and nothing converts them.
  ColorSpace gamut_;
  LightGroups groups_;
  LinkSets receivers_;
  LinkSets blockers_;
  std::shared_ptr<const LinkTable> receiver_table_;
  std::shared_ptr<const LightFilters> filters_;
  std::map<std::string, Rgb, std::less<>> factors_;  // By the name of the group.
  bool shows_only_the_start_ = false;
};

}  // namespace ferry
