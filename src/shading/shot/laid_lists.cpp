#include "shading/shot/laid_lists.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "shading/lights/light_groups.h"
#include "shading/shot/item_matching.h"
#include "shading/shot/shot_json.h"

namespace ferry {
namespace {

std::set<std::string_view> replaced_lists(const nlohmann::json& document,
                                          const shot_fields::Place& place) {
  std::set<std::string_view> replaced;
  if (!document.contains(kReplacesKey)) return replaced;
  const shot_fields::Place list = place / kReplacesKey;
  const nlohmann::json& names = document[std::string(kReplacesKey)];
  if (!names.is_array()) list.fail("must be a list of names");
  for (size_t i = 0; i < names.size(); ++i) {
    const auto is_named = [&](std::string_view name) { return names[i] == name; };
    const auto* found = std::ranges::find_if(kLaidLists, is_named);
    if (found == std::end(kLaidLists))
      list[i].fail("{:.40} is not one of {}", names[i].dump(), fmt::join(kLaidLists, ", "));
    if (!document.contains(*found))
      list[i].fail("the shot has no \"{}\" of its own; give it one, which may be []", *found);
    replaced.insert(*found);
  }
  return replaced;
}

// Later items win, key by key.
template <typename Item>
void put_items_under(const std::vector<Item>& below, std::vector<Item>& items) {
  items.insert(items.begin(), below.begin(), below.end());
}

}  // namespace

void put_layers_under(const Aovs& below, Aovs& aovs) {
  const auto name_of = [](std::string_view item) { return item.substr(0, item.find('=')); };
  const auto own = aovs.items();
  Aovs all;
  for (const auto& item : below.items()) {
    if (std::ranges::count(own, name_of(item), name_of) == 0) all.add(item);
  }
  for (const auto& item : own) all.add(item);
  aovs = std::move(all);
}

InheritedLists::InheritedLists(const nlohmann::json& document, const shot_fields::Place& place,
                               bool replaces_all, const Shot& below)
    : document_(document) {
  const std::set<std::string_view> replaced = replaced_lists(document, place);
  const auto adds_to = [&](std::string_view list) {
    return document.contains(list) && !replaces_all && !replaced.contains(list);
  };
  if (adds_to("aovs")) kept_.aovs = below.aovs;
  if (adds_to("emitters")) kept_.emitters = below.emitters;
  if (adds_to("groups") || !document.contains("groups")) kept_.groups = below.groups;
  if (adds_to("objects")) kept_.objects = below.objects;
  if (adds_to("materials")) kept_.materials = below.materials;
}

void InheritedLists::put_under(Shot& shot, const std::string& source) const {
  if (!kept_.materials.empty() || !kept_.objects.empty() || !kept_.emitters.empty())
    check_shot({.materials = shot.materials, .objects = shot.objects, .emitters = shot.emitters},
               source);
  put_items_under(kept_.emitters, shot.emitters);
  put_items_under(kept_.objects, shot.objects);
  put_items_under(kept_.materials, shot.materials);
  const shot_fields::Place place(source);
  (place / "aovs").blame([&] { put_layers_under(kept_.aovs, shot.aovs); });
}

// A group has only its last setting, so the text's takes the values that it leaves out. The
// setting of a group whose lights the text has taken away goes with them.
void InheritedLists::put_groups_under(Shot& shot) const {
  if (kept_.groups.empty()) return;
  const nlohmann::json& stated = member(document_, "groups");
  shot.groups.resize(stated.size());
  const std::set<std::string_view> in_use = group_names(shot);
  for (const GroupSetting& below : kept_.groups) {
    bool is_stated = false;
    for (size_t i = 0; i < stated.size(); ++i) {
      if (shot.groups[i].name != below.name) continue;
      is_stated = true;
      if (!stated[i].contains("gain")) shot.groups[i].gain = below.gain;
      if (!stated[i].contains("tint")) shot.groups[i].tint = below.tint;
    }
    if (!is_stated && in_use.contains(below.name)) shot.groups.push_back(below);
  }
}

void lay_links_over(const std::optional<ObjectPatterns>& below, ObjectPatterns& list) {
  if (!below || list.empty() || !list.front().starts_with('!')) return;
  put_items_under(below->empty() ? ObjectPatterns{"!*"} : *below, list);
}

}  // namespace ferry
