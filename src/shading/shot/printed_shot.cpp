#include "shading/shot/printed_shot.h"

#include <fmt/format.h>

#include <map>
#include <nlohmann/json.hpp>
#include <set>

#include "base/hash.h"
#include "shading/shot/drift_choice.h"
#include "shading/shot/field_rules.h"
#include "shading/shot/item_matching.h"
#include "shading/shot/keyframes.h"
#include "shading/shot/stand_in_choice.h"

namespace ferry {
namespace {

using Json = nlohmann::json;

// The parts of a shot whose values follow the scene one by one. The rest are its "settings".
constexpr std::array kRecords{"camera", "filter", "fog"};
constexpr std::array kLists{"lights", "emitters", "groups", "objects", "materials"};
constexpr std::span kRules = std::span(kLists).subspan<1>();

// A program that rewrites the file may spell 1 as 1.0.
Json with_real_numbers(Json value) {
  if (value.is_number()) return value.get<double>() + 0.0;
  if (!value.is_structured()) return value;
  for (Json& item : value) item = with_real_numbers(std::move(item));
  return value;
}

// An id stands for itself, since two of a million would have one checksum.
Json checksum_of(const std::string& key, const Json& value) {
  if (key == "id") return value;
  return fmt::format("{:08x}", static_cast<uint32_t>(hash_text(with_real_numbers(value).dump())));
}

void keep_only_edits(Json& record, const Json& checksums) {
  for (const auto& [key, checksum] : checksums.items()) {
    if (record.contains(key) && checksum == checksum_of(key, record[key])) record.erase(key);
  }
}

std::string text_at(const Json& item, const char* key) {
  const Json& text = member(item, key);
  return text.is_string() ? text.get<std::string>() : "";
}

// The checksums of an item are under its name, and those of the second of one name under "name 2".
std::vector<std::string> labels_of(const Json& items) {
  std::map<std::string, int> counts;
  for (const Json& item : items) counts[text_at(item, "name")] = 0;
  std::vector<std::string> labels;
  for (const Json& item : items) {
    const std::string name = text_at(item, "name");
    std::string label = name;
    int& count = counts[name];
    while (count > 0 && counts.contains(label)) label = fmt::format("{} {}", name, ++count);
    count = max(count, 1);
    labels.push_back(std::move(label));
  }
  return labels;
}

// The label under which each of the scene's items was printed, or else one that is free.
std::vector<std::string> labels_in_scene(const Json& scenes, const Json& printed) {
  std::map<std::string, std::string> by_id;
  for (const auto& [label, checksums] : printed.items()) by_id[text_at(checksums, "id")] = label;
  std::vector<std::string> labels = labels_of(scenes);
  for (size_t i = 0; i < labels.size(); ++i) {
    const std::string id = text_at(scenes[i], "id");
    const bool was_printed_with_no_id =
        printed.contains(labels[i]) && !printed[labels[i]].contains("id");
    if (id.empty() || (was_printed_with_no_id && !by_id.contains(id))) continue;
    labels[i] = by_id.contains(id) ? by_id[id] : id;
  }
  return labels;
}

// Which of the file's items each printed one has become. Those that share a name and have no id
// are told apart by their values.
std::map<std::string, size_t> items_by_label(const Json& files, const Json& printed) {
  struct Kin {
    std::set<std::pair<size_t, std::string>> labels;  // By length first, which is as printed.
    std::vector<size_t> items;
    Json checksums = Json::array();
  };
  std::map<std::string, Kin> by_identity;
  const auto kin_of = [&](const Json& checksums) -> Kin& {
    return by_identity[checksums.value("id", checksums.value("name", checksum_of("name", "")))
                           .dump()];
  };
  for (const auto& [label, checksums] : printed.items())
    kin_of(checksums).labels.emplace(label.size(), label);
  for (size_t item = 0; item < files.size(); ++item) {
    Json checksums = checksums_of(files[item]);
    Kin& kin = kin_of(checksums);
    kin.items.push_back(item);
    kin.checksums.push_back(std::move(checksums));
  }
  std::map<std::string, size_t> items;
  for (const auto& [identity, kin] : by_identity) {
    Json then = Json::array();
    for (const auto& label : kin.labels) then.push_back(printed[label.second]);
    const bool is_alone = then.size() == 1 && kin.items.size() == 1;
    const ItemMatches matches = is_alone ? ItemMatches{0} : match_items(then, kin.checksums);
    for (size_t i = 0; const auto& label : kin.labels) {
      if (const std::optional<size_t> now = matches[i++]) items[label.second] = kin.items[*now];
    }
  }
  return items;
}

// The edits to the pose of a light that the scene moves go to `diversion` instead, since they
// change its motion too.
Json edited_item(Json scenes, Json files, const Json& checksums, Json& diversion) {
  Json edits = files;
  keep_only_edits(edits, checksums);
  if (edits.contains("type") || edits.contains("keys")) {
    if (!edits.contains("motion")) files.erase("motion");
    return files;
  }
  for (const auto& [key, checksum] : checksums.items()) {
    if (!files.contains(key)) scenes.erase(key);
  }
  if (scenes.contains("motion") && !edits.contains("motion")) {
    diversion = pose_in(edits);
    if (edits.contains("triangles")) diversion["triangles"] = edits["triangles"];
    for (const auto& moved : diversion.items()) edits.erase(moved.key());
  }
  scenes.update(edits);
  return scenes;
}

// A printed item is there while the scene has it, unless it has been deleted from the file. The
// edits of a setting hold even when the scene has none. The scene's items keep their order, and
// each of the others stays before the printed one that follows it in the file.
std::vector<LightInFile> follow_list(Json& files, const Json& scenes, const Json& printed,
                                     std::map<size_t, std::string>& diversions) {
  const std::vector<std::string> labels = labels_in_scene(scenes, printed);
  const std::map<std::string, size_t> items = items_by_label(files, printed);
  std::vector<bool> is_in_scene(files.size());
  for (const std::string& label : labels) {
    if (items.contains(label)) is_in_scene[items.at(label)] = true;
  }
  for (const auto& [label, item] : items) {
    if (is_in_scene[item]) continue;
    const Json plain = {{"name", member(files[item], "name")}};
    Json none;
    files[item] = edited_item(plain, files[item], printed[label], none);
    if (files[item] == plain || printed[label].contains("type")) files[item] = nullptr;
  }

  Json list = Json::array();
  std::vector<LightInFile> origins;
  const auto add_others_before = [&](size_t end) {
    size_t item = end;
    while (item > 0 && !is_in_scene[item - 1]) --item;
    for (; item < end; ++item) {
      if (files[item].is_null()) continue;
      list.push_back(std::exchange(files[item], nullptr));
      origins.push_back({.item = item});
    }
  };
  for (size_t i = 0; i < labels.size(); ++i) {
    const std::string& label = labels[i];
    if (const auto item = items.find(label); item != items.end()) {
      add_others_before(item->second);
      Json diversion;
      list.push_back(edited_item(scenes[i], files[item->second], printed[label], diversion));
      if (!diversion.empty()) diversions[list.size() - 1] = diversion.dump();
      origins.push_back({.item = item->second, .label = label});
    } else if (!printed.contains(label)) {
      list.push_back(scenes[i]);
      origins.push_back({.label = label});
    }
  }
  add_others_before(files.size());
  files = std::move(list);
  return origins;
}

// A printed light that this frame lacks is still deleted, or in the group that the file gives it.
Json idle_lights_after(const Json& files, const Json& scenes, const Json& printed) {
  Json idle = Json::array();
  if (scenes.empty()) return idle;
  const std::vector<std::string> labels = labels_in_scene(scenes, printed);
  const std::map<std::string, size_t> items = items_by_label(files, printed);
  for (size_t i = 0; i < labels.size(); ++i) {
    if (!printed.contains(labels[i])) idle.push_back(scenes[i]);
    if (const auto item = items.find(labels[i]); item != items.end())
      idle.push_back({{"group", text_at(files[item->second], "group")}});
  }
  return idle;
}

bool holds_only_objects(const Json& json) {
  return json.is_object() &&
         std::all_of(json.begin(), json.end(), [](const Json& item) { return item.is_object(); });
}

void check_checksums(const Json& printed, const std::string& source) {
  const auto is_sound = [&](const char* list) {
    return !printed.contains(list) || holds_only_objects(printed[list]);
  };
  if (!holds_only_objects(printed) || !std::ranges::all_of(kLists, is_sound))
    (shot_fields::Place(source) / kPrintedKey).fail("must be as `ferry shot` wrote it, or deleted");
}

// Has an empty list of lights, since there may be a million.
Json rules_of(const Shot& shot) {
  return Json::parse(shot_to_json({.materials = shot.materials,
                                   .groups = shot.groups,
                                   .objects = shot.objects,
                                   .emitters = shot.emitters}));
}

std::string checksums_of_list(const Json& items) {
  std::vector<std::string> lines = labels_of(items);
  for (size_t i = 0; i < lines.size(); ++i)
    lines[i] = fmt::format("\n      {}: {}", Json(lines[i]).dump(), checksums_of(items[i]).dump());
  return fmt::format("{{{}}}", fmt::join(lines, ","));
}

}  // namespace

Json checksums_of(const Json& record) {
  Json checksums = Json::object();
  for (const auto& [key, value] : record.items()) checksums[key] = checksum_of(key, value);
  return checksums;
}

std::string printed_shot(Shot shot, const std::string& name) {
  const bool is_animated = shot.source_shutter.has_value();
  shot.source_shutter.reset();
  shot.source_shutter_open = 0;
  shot.fog_is_an_object = true;
  if (shot.up_axis == UpAxis::kY) shot.up_axis.reset();
  std::erase_if(shot.source_choices, [](const std::string& choice) {
    return choice == kDriftChoice || choice.starts_with(kStandInChoice) ||
           choice.starts_with(kFogChoice);
  });
  if (is_animated) shot.idle_lights.clear();
  std::string text = shot_to_file_text(shot);

  Json settings = is_animated ? Json::parse(text) : rules_of(shot);
  std::vector<std::string> parts;
  const auto add = [&](const char* part, const std::string& checksums) {
    parts.push_back(fmt::format("\n    \"{}\": {}", part, checksums));
    settings.erase(part);
  };
  if (is_animated) {
    for (const char* part : kRecords) add(part, checksums_of(settings[part]).dump());
    for (const char* part : kLists) add(part, checksums_of_list(settings[part]));
    add("settings", checksums_of(settings).dump());
  } else {
    for (const char* part : kRules) add(part, checksums_of_list(settings[part]));
  }
  text.erase(text.rfind("\n}"));
  if (!name.empty()) text += fmt::format(",\n  \"base\": {}", Json(name).dump());
  return text + fmt::format(",\n  \"{}\": {{{}}}\n}}\n", kPrintedKey, fmt::join(parts, ","));
}

FollowedShot following_the_scene(std::string_view text, const std::string& source,
                                 const Shot& scenes) {
  Json file = Json::parse(text, nullptr, /*allow_exceptions=*/true, /*ignore_comments=*/true);
  const Json printed = std::move(file[std::string(kPrintedKey)]);
  check_checksums(printed, source);

  keep_only_edits(file, member(printed, "settings"));
  for (const char* part : kRecords) {
    if (file.contains(part)) keep_only_edits(file[part], member(printed, part));
  }
  const Json scene = Json::parse(shot_to_file_text(scenes));
  FollowedShot followed;
  if (member(file, "lights").is_array()) {
    file["idle_lights"] = idle_lights_after(member(file, "lights"), member(scene, "idle_lights"),
                                            member(printed, "lights"));
  }
  for (const std::string part : kLists) {
    if (!member(file, part).is_array() || !printed.contains(part)) continue;
    std::vector<LightInFile> origins =
        follow_list(file[part], member(scene, part), printed[part], followed.light_changes);
    if (part == "lights") followed.origins = std::move(origins);
  }
  followed.text = file.dump();
  return followed;
}

std::string rules_following_the_scene(const Json& outline, const std::string& source,
                                      const Shot& scenes) {
  const Json& printed = member(outline, std::string(kPrintedKey));
  check_checksums(printed, source);
  const Json scene = rules_of(scenes);
  Json rules = Json::object();
  std::map<size_t, std::string> no_diversions;
  for (const std::string part : kRules) {
    if (!member(outline, part).is_array() || !printed.contains(part)) continue;
    rules[part] = outline[part];
    follow_list(rules[part], member(scene, part), printed[part], no_diversions);
  }
  return rules.dump();
}

bool is_print_of_an_animation(const Json& outline) {
  const Json& printed = member(outline, std::string(kPrintedKey));
  const auto has = [&](const char* part) { return printed.contains(part); };
  return has("lights") || has("settings") || std::ranges::any_of(kRecords, has);
}

}  // namespace ferry
