#include "live/glowing_objects.h"

#include <unordered_set>

#include "base/name_pattern.h"
#include "shading/lights/light_groups.h"

namespace ferry {

std::set<std::string> sampled_emitters(const SceneIndex& scene) {
  std::unordered_set<NameKey> keys;
  for (const EmissiveTriangle& row : scene.lights()) keys.insert(row.object);
  std::set<std::string> names;
  for (const std::string& name : scene.names().objects.all()) {
    if (!name.empty() && keys.contains(name_key(name))) names.insert(name);
  }
  return names;
}

std::map<std::string, EmitterSetting> settings_by_object(const Shot& shot,
                                                         const std::set<std::string>& objects) {
  std::map<std::string, EmitterSetting> settings;
  for (const std::string& object : objects) settings.try_emplace(object);
  const auto pattern_of = [&](const EmitterSetting& stated) {
    const NamePattern own(stated.name);
    const NamePattern under = own.under();
    const auto meets_any = [&](const NamePattern& pattern) {
      auto one = objects.lower_bound(pattern.prefix());
      while (one != objects.end() && one->starts_with(pattern.prefix()) && !pattern.matches(*one))
        ++one;
      return one != objects.end() && pattern.matches(*one);
    };
    return !meets_any(own) && meets_any(under) ? under : own;
  };
  for (const EmitterSetting& stated : shot.emitters) {
    if (const NamePattern pattern = pattern_of(stated); !pattern.has_wildcards())
      settings.try_emplace(pattern.prefix());
  }
  for (auto stated = shot.emitters.rbegin(); stated != shot.emitters.rend(); ++stated) {
    const NamePattern pattern = pattern_of(*stated);
    for (auto one = settings.lower_bound(pattern.prefix());
         one != settings.end() && one->first.starts_with(pattern.prefix()); ++one) {
      if (pattern.matches(one->first)) one->second.fall_back_on(*stated);
    }
  }
  for (auto& [object, setting] : settings) {
    setting.name = NamePattern::escaped(object);
    setting.fall_back_on({.gain = 1, .tint = Rgb::gray(1), .group = ""});
  }
  return settings;
}

std::string group_of(const Light& light, const Shot& shot) {
  std::string_view group = LightGroups::name_of(light);
  const MeshShape* mesh = mesh_of(light);
  if (mesh == nullptr || mesh->object.empty()) return std::string(group);
  for (const EmitterSetting& stated : shot.emitters) {
    if (stated.group && NamePattern(stated.name).covers(mesh->object))
      group = LightGroups::name_of(stated);
  }
  return std::string(group);
}

}  // namespace ferry
