#pragma once

#include <algorithm>
#include <array>

#include "shading/lights/link_sets.h"

namespace ferry {

// What made a ray, as far as objects can be hidden from it.
enum class Sight : uint8_t {
  kDiffuse,
  kTranslucency,  // Diffuse transmission.
  kReflection,    // Any other lobe, smooth or rough.
  kRefraction,
  kMedium,
  kCamera,
  kCount,
};

// The key of a shot's `objects` for each.
inline constexpr std::array kSightKeys = {
    &ObjectSetting::visible_in_diffuse,     &ObjectSetting::visible_in_translucency,
    &ObjectSetting::visible_in_reflections, &ObjectSetting::visible_in_refractions,
    &ObjectSetting::visible_in_media,       &ObjectSetting::visible_to_camera};

// Whether a setting makes what a scattered ray sees differ from what blocks a shadow ray.
inline bool parts_sight_from_shadow(const ObjectSetting& setting) {
  const auto hides = [&](auto key) { return setting.*key == false; };
  return setting.casts_shadows == false ||
         std::any_of(kSightKeys.begin(), kSightKeys.end() - 1, hides);
}

// The lights that a path must not find, because light sampling has given all of their light where
// it last scattered, and it has since gone only through glass that does not shade them. ObjectRules
// says which they are.
struct CountedLights {
  static constexpr CountedLights just_sampled() { return {.were_sampled = true}; }
  // Until it meets glass, a path shares with light sampling the lights that every object shades.
  bool are_shared() const { return were_sampled && glass_count == 0; }

  bool were_sampled = false;
  uint8_t glass_count = 0;
  // The classes of that glass among the sets of blockers, less any that makes no difference.
  LinkClass first_glass = 0;
  std::array<LinkClass, 5> more_glass{};
};

}  // namespace ferry
