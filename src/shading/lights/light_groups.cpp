#include "shading/lights/light_groups.h"

#include <algorithm>
#include <utility>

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
  for (const IdleLight& light : shot.idle_lights) {
    if (!light.group.empty()) names.insert(light.group);
  }
  return names;
}

void keep_only_idle_groups(Shot& shot) {
  std::set<std::string> idle;
  for (IdleLight& light : std::exchange(shot.idle_lights, {})) idle.insert(std::move(light.group));
  if (idle.empty()) return;
  const std::set<std::string_view> in_use = group_names(shot);
  for (const std::string& group : idle) {
    if (!group.empty() && !in_use.contains(group)) shot.idle_lights.push_back({.group = group});
  }
}

Shot bare_shot(const Shot& shot) {
  Shot bare = shot;
  bare.materials.clear();
  bare.groups.clear();
  bare.emitters.clear();
  bare.objects.clear();
  bare.lights.clear();
  bare.idle_lights.clear();
  // The film of a light cache's training also parts the groups that only expressions tell apart.
  if (!shot.aovs.has_layers_for_groups() && shot.light_cache == LightCacheMode::kOff) return bare;
  const LightGroups groups(shot);
  for (size_t group = 1; group < groups.names().size(); ++group)
    bare.lights.push_back({.source = PointLight{}, .group = groups.names()[group]});
  return bare;
}

}  // namespace ferry
