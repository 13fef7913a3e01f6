#pragma once

#include <functional>
#include <unordered_map>

#include "base/name_id.h"
#include "shading/lights/light_controls.h"

namespace ferry {

// What a shot's `emitters` and `groups` do to each object that was baked to glow.
class BakedGlows {
 public:
  // The objects that a pattern matches, or nothing if that is all of them.
  using Finder = std::function<std::optional<std::vector<NameKey>>(const std::string& pattern)>;

  BakedGlows() = default;
  BakedGlows(std::span<const EmitterSetting> settings, const LightControls& controls,
             const Finder& find);

  Rgb emission(Rgb baked, NameKey object) const {
    return scaled_light(baked, control_of(object).factor, gamut_);
  }
  LightTraits traits(NameKey object) const { return {.group = control_of(object).group}; }
  // For a light that lies on the object, given what its own group would make them.
  Rgb factor_on(NameKey object, Rgb of_own_group) const;
  LightGroup group_on(NameKey object, LightGroup own) const;

  size_t resident_bytes() const;

 private:
  struct Control {
    Rgb factor = Rgb::gray(1);
    Rgb own_factor = Rgb::gray(1);  // Without the group's.
    LightGroup group = 0;
    bool sets_group = false;
  };

  const Control& control_of(NameKey object) const {
    if (by_object_.empty()) return of_the_rest_;
    const auto found = by_object_.find(object);
    return found == by_object_.end() ? of_the_rest_ : found->second;
  }

  ColorSpace gamut_ = ColorSpace::kRec709;
  Control of_the_rest_;
  std::unordered_map<NameKey, Control> by_object_;
};

}  // namespace ferry
