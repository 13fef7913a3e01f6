#include "render/stand_ins.h"

#include <fmt/format.h>

#include <map>

#include "base/error.h"
#include "base/name_pattern.h"
#include "base/utf8.h"
#include "shading/shot/stand_in_choice.h"

namespace ferry {

void refuse_shown_stand_ins(const Shot& scenes, const Shot& shot, const std::string& source) {
  std::vector<std::string_view> kinds;
  for (const std::string_view choice : scenes.source_choices) {
    if (choice.starts_with(kStandInChoice)) kinds.push_back(choice.substr(kStandInChoice.size()));
  }
  if (kinds.empty()) return;

  std::map<std::string, bool> is_shown;
  for (const ObjectSetting& object : scenes.objects) {
    if (object.visible == false) is_shown[object.name] = true;
  }
  for (const ObjectSetting& object : shot.objects) {
    if (!object.visible) continue;
    const NamePattern pattern(object.name);
    for (auto one = is_shown.lower_bound(pattern.prefix());
         one != is_shown.end() && one->first.starts_with(pattern.prefix()); ++one) {
      // A path means what is under it unless it is an object, which only the scene can tell.
      if (*object.visible ? pattern.covers(one->first) : pattern.matches(one->first))
        one->second = *object.visible;
    }
  }
  for (const auto& [name, shown] : is_shown) {
    if (!shown) continue;
    throw BadInput(
        "{}: shows {:.200}, which the scene's file hides from every ray, and Ferry cannot render "
        "all of those hidden shapes as the file asks. To go on all the same, read the file again "
        "with --allow {:.200}",
        source, as_plain_text(name), as_plain_text(fmt::to_string(fmt::join(kinds, ","))));
  }
}

void refuse_controls_in_fog(const Shot& scenes, const Shot& shot, const std::string& source) {
  if (shot.fog.density == 0) return;
  std::map<std::string_view, std::string_view> controls;  // By their lights' names.
  for (std::string_view choice : scenes.source_choices) {
    if (!choice.starts_with(kFogChoice)) continue;
    choice.remove_prefix(kFogChoice.size());
    const std::string_view control = choice.substr(0, choice.find(' '));
    controls.emplace(choice.substr(std::min(control.size() + 1, choice.size())), control);
  }
  const auto check = [&](std::string_view name) {
    const auto found = controls.find(name);
    if (found == controls.end()) return;
    throw BadInput(
        "{0}: has fog, in which Ferry would ignore the {1:.200} of {2:.200}. To go on all the "
        "same, "
        "read the file again with --allow {1:.200}. A light's \"illuminates\": [\"!fog\"] keeps "
        "it out of the fog",
        source, as_plain_text(found->second),
        name.empty() ? "the render settings" : as_plain_text(name));
  };
  for (const auto& entry : controls) {
    if (!entry.first.starts_with('/')) check(entry.first);  // It is no light of the shot.
  }
  for (const Light& light : shot.lights) check(light.name);
}

}  // namespace ferry
