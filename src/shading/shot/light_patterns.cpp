#include "shading/shot/light_patterns.h"

#include <algorithm>

#include "shading/shot/light_identity.h"

namespace ferry {
namespace {

// Such an id is "/Set/Lantern2#/Bulb", or in a point instancer "/Set/Lamps#12/Bulb".
std::string path_of_light(const std::string& name, const std::string& id) {
  const size_t mark = id.find(kMarkOfAnId);
  if (!id.starts_with('/') || mark == std::string::npos || id.substr(0, mark) == name) return name;
  std::string path;
  for (const char letter : id) {
    const char plain = letter == kMarkOfAnId ? '/' : letter;
    if (plain != '/' || !path.ends_with('/')) path += plain;
  }
  return path;
}

}  // namespace

LightPatterns::LightPatterns(std::set<std::string> keys, const Shot& shot,
                             const shot_fields::Place& place) {
  const auto for_each_light = [&](const auto& visit) {
    for (const Light& light : shot.lights) visit(light.name, light.id);
    for (const IdleLight& light : shot.idle_lights) visit(light.name, light.id);
  };
  for_each_light([&](const std::string& name, const std::string& /*id*/) { keys.erase(name); });
  std::erase_if(keys, [](const std::string& key) {
    return key.empty() || key.find(kMarkOfAnId) != std::string::npos;
  });
  if (keys.empty()) return;

  constexpr size_t kMostComparisons = 1 << 24;
  std::vector<std::string> paths;
  for_each_light([&](const std::string& name, const std::string& id) {
    keys.erase(id);
    paths.push_back(path_of_light(name, id));
  });
  if (keys.size() * paths.size() > kMostComparisons)
    place.fail("has too many patterns for a scene with so many lights");
  for (const std::string& key : keys) {
    const NamePattern own(key);
    const bool meets_any =
        std::ranges::any_of(paths, [&](const std::string& path) { return own.matches(path); });
    patterns_.emplace_back(key, meets_any ? own : own.under());
  }
  std::ranges::stable_sort(patterns_, {}, [](const auto& one) {
    return std::pair(one.second.prefix().size(), one.first.size());
  });
}

std::vector<std::string> LightPatterns::keys_for(const std::string& name,
                                                 const std::string& id) const {
  std::vector<std::string> keys;
  if (patterns_.empty()) return keys;
  const std::string path = path_of_light(name, id);
  for (const auto& [key, pattern] : patterns_) {
    if (pattern.matches(path)) keys.push_back(key);
  }
  return keys;
}

}  // namespace ferry
