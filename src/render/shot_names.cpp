#include "render/shot_names.h"

#include <algorithm>

#include "render/asked_details.h"
#include "render/cast/object_rules.h"
#include "scene/object_finder.h"
#include "shading/shot/primvar_layers.h"

namespace ferry {

bool has_names(const Shot& shot) {
  const auto is_linked = [](const Light& light) { return light.illuminates || light.shadowed_by; };
  return !shot.objects.empty() || !shot.emitters.empty() || !shot.materials.empty() ||
         std::ranges::any_of(shot.lights, is_linked) || !layers_to_bake(shot.aovs).empty();
}

void check_names(const Shot& shot, const SceneNames& names) {
  const MaterialOverrides materials(overrides_by_name(shot, names.materials),
                                    ColorConversion(shot));
  const ObjectRules rules(shot, names.objects, materials);
  baked_glows(shot, names.objects);
}

void check_names(const Shot& shot, const SceneIndex& scene) {
  check_names(shot, scene.names());
  const AskedDetails details(shot.aovs, scene.layers());
}

BakedGlows baked_glows(const Shot& shot, const NameList& objects) {
  ObjectFinder finder(objects);
  const auto find = [&](const std::string& pattern) -> std::optional<std::vector<NameKey>> {
    if (NamePattern(pattern).matches_everything()) return std::nullopt;
    return finder.matches(pattern, "emitters");
  };
  return {shot.emitters, LightControls(shot), find};
}

std::vector<MaterialOverride> overrides_by_name(const Shot& shot, const NameList& materials) {
  constexpr size_t kMostMatches = 8 * kMaxMaterialOverrides;
  ObjectFinder finder(materials, "material");
  std::vector<MaterialOverride> all;
  for (const MaterialOverride& given : shot.materials) {
    // A material's own name needs no backslashes.
    const bool is_a_name =
        materials.all().contains(given.name) ||
        (materials.may_have(given.name) && !NamePattern(given.name).has_wildcards());
    if (is_a_name || given.name == MaterialOverride::kEvery) {
      all.push_back(given);
      continue;
    }
    const std::vector<std::string> names = finder.names_for(given.name, "materials");
    if (names.empty()) {
      throw BadInput(
          "the scene has no material \"{:.80}\"; `ferry shot SCENE --materials` lists them",
          given.name);
    }
    if (all.size() + names.size() > kMostMatches)
      throw BadInput("the patterns in \"materials\" may have {} matches in all", kMostMatches);
    for (const std::string& name : names) all.emplace_back(given).name = name;
  }
  return all;
}

}  // namespace ferry
