#include "shading/lights/baked_glows.h"

namespace ferry {

BakedGlows::BakedGlows(std::span<const EmitterSetting> settings, const LightControls& controls,
                       const Finder& find)
    : gamut_(controls.gamut()) {
  // Later items win. Going backward, an item for all objects need not visit those named after it.
  EmitterSetting rest;
  std::unordered_map<NameKey, EmitterSetting> named;
  for (auto setting = settings.rbegin(); setting != settings.rend(); ++setting) {
    const std::optional<std::vector<NameKey>> objects = find(setting->name);
    if (!objects) {
      rest.fall_back_on(*setting);
      continue;
    }
    EmitterSetting overruled = rest;
    overruled.fall_back_on(*setting);
    for (const NameKey object : *objects) named[object].fall_back_on(overruled);
  }

  const auto control = [&](EmitterSetting setting) {
    setting.fall_back_on(rest);
    const std::string_view group = LightGroups::name_of(setting);
    const Rgb own = setting.tint.value_or(Rgb::gray(1)) * setting.gain.value_or(1);
    return Control{scaled_light(controls.factor_of(group), own), own, controls.groups().of(group),
                   setting.group.has_value()};
  };
  of_the_rest_ = control({});
  for (const auto& [object, setting] : named) by_object_[object] = control(setting);
}

Rgb BakedGlows::factor_on(NameKey object, Rgb of_own_group) const {
  const Control& control = control_of(object);
  return control.sets_group ? control.factor : scaled_light(of_own_group, control.own_factor);
}

LightGroup BakedGlows::group_on(NameKey object, LightGroup own) const {
  const Control& control = control_of(object);
  return control.sets_group ? control.group : own;
}

size_t BakedGlows::resident_bytes() const {
  constexpr size_t kNodeBytes = 64;
  return by_object_.size() * kNodeBytes + (by_object_.bucket_count() - 1) * sizeof(void*);
}

}  // namespace ferry
