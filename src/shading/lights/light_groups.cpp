#include "shading/lights/light_groups.h"

#include <algorithm>

namespace ferry {

bool LightGroups::is_a_name(std::string_view text) {
  return text.size() <= kLongestName && std::ranges::all_of(text, [](unsigned char letter) {
           return (letter < 0x80 && std::isalnum(letter) != 0) || letter == '_' || letter == '-';
         });
}

LightGroups::LightGroups(const Shot& shot) {
  if (!shot.aovs.light_groups && shot.aovs.paths.empty()) return;
  for (const std::string_view name : group_names(shot)) {
    if (name != kDefault && names_.size() <= most_in(shot)) names_.emplace_back(name);
  }
}

LightGroup LightGroups::of(std::string_view name) const {
  const auto found = std::ranges::find(names_, name);
  return found == names_.end() ? 0 : static_cast<LightGroup>(found - names_.begin());
}

std::set<std::string_view> group_names(const Shot& shot) {
  std::set<std::string_view> names = {LightGroups::kDefault};
  for (const Light& light : shot.lights) names.insert(LightGroups::name_of(light));
  for (const EmitterSetting& emitter : shot.emitters) names.insert(LightGroups::name_of(emitter));
  return names;
}

Shot bare_shot(const Shot& shot) {
  Shot bare = shot;
  bare.materials.clear();
  bare.groups.clear();
  bare.emitters.clear();
  bare.objects.clear();
  bare.lights.clear();
  if (!shot.aovs.has_layers_for_groups()) return bare;
  const LightGroups groups(shot);
  for (size_t group = 1; group < groups.names().size(); ++group)
    bare.lights.push_back({.source = PointLight{}, .group = groups.names()[group]});
  return bare;
}

}  // namespace ferry
