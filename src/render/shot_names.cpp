#include "render/shot_names.h"

#include <algorithm>

#include "render/cast/object_rules.h"
#include "scene/object_finder.h"

namespace ferry {

bool has_names(const Shot& shot) {
  const auto is_linked = [](const Light& light) { return light.illuminates || light.shadowed_by; };
  return !shot.objects.empty() || !shot.emitters.empty() || !shot.materials.empty() ||
         std::ranges::any_of(shot.lights, is_linked);
}

void check_names(const Shot& shot, const SceneNames& names) {
  check_material_names(shot, names.materials);
  const MaterialOverrides materials(shot.materials, ColorConversion(shot));
  const ObjectRules rules(shot, names.objects, materials);
  baked_glows(shot, names.objects);
}

BakedGlows baked_glows(const Shot& shot, const NameList& objects) {
  ObjectFinder finder(objects);
  const auto find = [&](const std::string& pattern) -> std::optional<std::vector<NameKey>> {
    if (NamePattern(pattern).matches_everything()) return std::nullopt;
    return finder.matches(pattern, "emitters");
  };
  return {shot.emitters, LightControls(shot), find};
}

void check_material_names(const Shot& shot, const NameList& materials) {
  for (const MaterialOverride& material : shot.materials) {
    if (material.name == MaterialOverride::kEvery || materials.may_have(material.name)) continue;
    throw BadInput(
        "the scene has no material \"{:.80}\"; `ferry shot SCENE --materials` lists them",
        material.name);
  }
}

}  // namespace ferry
