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
  for (const Light& light : shot.lights) {
    if (light.group.empty() || std::ranges::count(names_, light.group) > 0) continue;
    names_.push_back(light.group);
    if (names_.size() > most_in(shot)) break;
  }
  std::sort(names_.begin() + 1, names_.end());
}

LightGroup LightGroups::of(const Light& light) const {
  const auto found = std::ranges::find(names_, light.group);
  return found == names_.end() ? 0 : static_cast<LightGroup>(found - names_.begin());
}

Shot bare_shot(const Shot& shot) {
  Shot bare = shot;
  bare.materials.clear();
  bare.groups.clear();
  bare.objects.clear();
  bare.lights.clear();
  if (!shot.aovs.has_layers_for_groups()) return bare;
  const LightGroups groups(shot);
  for (size_t group = 1; group < groups.names().size(); ++group)
    bare.lights.push_back({.source = PointLight{}, .group = groups.names()[group]});
  return bare;
}

}  // namespace ferry
