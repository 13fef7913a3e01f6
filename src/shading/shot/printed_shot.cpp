#include "shading/shot/printed_shot.h"

#include <fmt/format.h>

#include <map>
#include <nlohmann/json.hpp>

#include "base/hash.h"
#include "shading/shot/field_rules.h"

namespace ferry {
namespace {

using Json = nlohmann::json;

// A program that rewrites the file may spell 1 as 1.0.
Json with_real_numbers(Json value) {
  if (value.is_number()) return value.get<double>() + 0.0;
  if (!value.is_structured()) return value;
  for (Json& item : value) item = with_real_numbers(std::move(item));
  return value;
}

std::string checksum_of(const Json& value) {
  return fmt::format("{:08x}", static_cast<uint32_t>(hash_text(with_real_numbers(value).dump())));
}

Json checksums_of(const Json& record) {
  Json checksums = Json::object();
  for (const auto& [key, value] : record.items()) checksums[key] = checksum_of(value);
  return checksums;
}

Json edits_in(const Json& record, const Json& checksums) {
  Json edits = Json::object();
  for (const auto& [key, value] : record.items()) {
    if (checksums.value(key, Json()) != checksum_of(value)) edits[key] = value;
  }
  return edits;
}

// A light goes by its name, and the second of one name as "name 2".
std::vector<std::string> labels_of(const Json& lights) {
  std::map<std::string, int> counts;
  std::vector<std::string> labels;
  for (const Json& light : lights) {
    const Json name = light.value("name", Json());
    const std::string label = name.is_string() ? name.get<std::string>() : "";
    const int count = ++counts[label];
    labels.push_back(count == 1 ? label : fmt::format("{} {}", label, count));
  }
  return labels;
}

Json edited_light(Json scenes, const Json& files, const Json& checksums) {
  const Json edits = edits_in(files, checksums);
  if (edits.contains("type")) return files;
  for (const auto& [key, checksum] : checksums.items()) {
    if (!files.contains(key)) scenes.erase(key);
  }
  scenes.update(edits);
  return scenes;
}

// A printed light is there while the scene has it, unless it has been deleted from the file.
Json edited_lights(const Json& scenes, const Json& files, const Json& checksums) {
  const std::vector<std::string> in_scene = labels_of(scenes);
  const std::vector<std::string> in_file = labels_of(files);
  std::map<std::string_view, const Json*> current;
  for (size_t i = 0; i < scenes.size(); ++i) current[in_scene[i]] = &scenes[i];

  Json lights = Json::array();
  for (size_t i = 0; i < files.size(); ++i) {
    const std::string& label = in_file[i];
    if (!checksums.contains(label)) {
      lights.push_back(files[i]);
    } else if (current.contains(label)) {
      lights.push_back(edited_light(*current[label], files[i], checksums[label]));
    }
    current.erase(label);
  }
  for (size_t i = 0; i < scenes.size(); ++i) {
    if (current.contains(in_scene[i]) && !checksums.contains(in_scene[i]))
      lights.push_back(scenes[i]);
  }
  return lights;
}

bool holds_only_objects(const Json& json) {
  return json.is_object() &&
         std::all_of(json.begin(), json.end(), [](const Json& item) { return item.is_object(); });
}

}  // namespace

std::string printed_shot(Shot shot, const std::string& name) {
  const bool is_animated = shot.source_shutter.has_value();
  shot.source_shutter.reset();
  shot.source_shutter_open = 0;
  std::string text = shot_to_file_text(shot);
  if (!is_animated) return text;

  const Json printed = Json::parse(text);
  const std::vector<std::string> labels = labels_of(printed["lights"]);
  std::vector<std::string> lights;
  for (size_t i = 0; i < labels.size(); ++i) {
    lights.push_back(fmt::format("\n    {}: {}", Json(labels[i]).dump(),
                                 checksums_of(printed["lights"][i]).dump()));
  }
  text.erase(text.rfind("\n}"));
  if (!name.empty()) text += fmt::format(",\n  \"base\": {}", Json(name).dump());
  return text + fmt::format(",\n  \"{}\": {{\"camera\": {}, \"lights\": {{{}}}}}\n}}\n",
                            kPrintedKey, checksums_of(printed["camera"]).dump(),
                            fmt::join(lights, ","));
}

std::optional<std::string> following_the_scene(std::string_view text, const std::string& source,
                                               const Shot& defaults, const ShotFinder& find_base) {
  if (text.find(kPrintedKey) == std::string_view::npos) return std::nullopt;
  Json file = Json::parse(text, nullptr, /*allow_exceptions=*/true, /*ignore_comments=*/true);
  if (!file.contains(kPrintedKey)) return std::nullopt;
  const Json printed = file[std::string(kPrintedKey)];
  if (!holds_only_objects(printed) || !holds_only_objects(printed.value("lights", Json::object())))
    (shot_fields::Place(source) / kPrintedKey).fail("must be as `ferry shot` wrote it, or deleted");

  if (file.contains("camera") && printed.contains("camera"))
    file["camera"] = edits_in(file["camera"], printed["camera"]);
  if (file.contains("lights") && file["lights"].is_array() && printed.contains("lights")) {
    const Json base = file.value("base", Json());
    const Json scene =
        Json::parse(shot_to_file_text(base.is_string() ? find_base(base) : defaults));
    file["lights"] = edited_lights(scene["lights"], file["lights"], printed["lights"]);
  }
  return file.dump();
}

}  // namespace ferry
