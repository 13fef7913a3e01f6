#include "live/shot_file/light_edits.h"

#include <numbers>

#include "base/error.h"
#include "live/shot_file/json_text.h"
#include "live/shot_file/shot_document.h"
#include "shading/shot/keyframes.h"
#include "shading/shot/laid_lists.h"
#include "shading/shot/shot_json.h"

namespace ferry {
namespace {

using Json = nlohmann::json;
using Path = Json::json_pointer;

constexpr double kSizeOverDistance = 0.1;

// Those of lights that are off at this frame too, and of those that were deleted from a print.
std::set<std::string> names_in_use(const Json& document, const Shot& shot) {
  std::set<std::string> names;
  for (const Light& light : shot.lights) names.insert(light.name);
  for (const auto& light : member(document, "lights").items()) {
    names.insert(light.key());
    if (const Json& name = member(light.value(), "name"); name.is_string()) names.insert(name);
  }
  for (const auto& light : member(member(document, std::string(kPrintedKey)), "lights").items())
    names.insert(light.key());
  return names;
}

std::string with_light(std::string text, const Shot& shot, std::string light,
                       const std::string& stem) {
  const Json document = parse_json_text(text);
  const std::set<std::string> names = names_in_use(document, shot);
  std::string name = stem;
  for (int number = 2; names.contains(name); ++number) name = fmt::format("{} {}", stem, number);
  Json values = parse_json_text(light);
  at_each_key(values, [&](Json& one) {
    one.erase("id");
    if (!one.empty()) one["name"] = name;
  });
  set_json_values(light, to_json_text(values));
  const Json& lights = member(document, "lights");
  if (lights.is_null()) set_json_text(text, Path("/lights"), "{}");
  set_json_text(text, Path("/lights") / (lights.is_array() ? std::to_string(lights.size()) : name),
                light);
  return text;
}

// A copy does not follow the scene, so it must not have the scene's motion.
Json without_motion(Light light) {
  light.motion.clear();
  return Json::parse(light_to_json(light));
}

// The light that the scene has under that key, before the file changes it, or null.
Json scenes_light(const Json& document, const std::string& key, const WorkingCopy::Read& read) {
  Json bare = Json::object();
  for (const char* part : {"base", "shutter", "source_choices", "camera"}) {
    if (document.contains(part)) bare[part] = document[part];
  }
  const LoadedShot scenes = read(bare.dump());
  for (size_t index = 0; index < scenes.origins.size(); ++index) {
    const Light& light = scenes.shot.lights[index];
    const std::string& id = scenes.origins[index].id;
    if ((id.empty() ? light.name : id) == key) return without_motion(light);
  }
  return nullptr;
}

bool is_list_of_names(const Json& json) {
  return json.is_array() && std::ranges::all_of(json, &Json::is_string);
}

// The whole light that a change by name makes of `light`, with all the change's keys. At a frame
// that has no such light, it is {}.
Json changed_light(Json light, const Json& change) {
  at_each_key(light, [&](Json& old) {
    Json changed = change;
    at_each_key(changed, [&](Json& values) {
      if (values.contains("type")) return;
      Json whole = values.is_null() || old.is_null() ? Json::object() : old;
      for (const char* links : {"illuminates", "shadowed_by"}) {
        if (!is_list_of_names(member(whole, links)) || !is_list_of_names(member(values, links)))
          continue;
        auto list = values[links].get<ObjectPatterns>();
        lay_links_over(whole[links].get<ObjectPatterns>(), list);
        values[links] = list;
      }
      if (!whole.empty()) whole.update(values);
      values = std::move(whole);
    });
    old = std::move(changed);
  });
  return light;
}

// A printed light as it is seen, with what the file says of it that reading has folded away.
Json printed_light(const Light& light, const Json& stated) {
  if (stated.contains("keys")) return stated;
  Json values = without_motion(light);
  if (stated.contains("rotation")) values.erase("matrix");
  for (const auto& [key, value] : stated.items()) {
    if (value.is_string() || has_keys(value) || (!values.contains(key) && key != "motion"))
      values[key] = value;
  }
  return values;
}

}  // namespace

std::string with_new_light(std::string text, const Shot& shot, const std::string& type,
                           Vec3d target) {
  const auto point = [](Vec3d p) { return to_json_text({p.x, p.y, p.z}); };
  const std::string place = point(shot.camera.position);
  const double distance = length(target - shot.camera.position);
  const double size = kSizeOverDistance * distance;
  const double irradiance = std::numbers::pi / shot.camera.exposure;
  const double intensity = irradiance * distance * distance;
  const std::string aim = fmt::format(R"("look_at": {})", point(target));
  const std::string lamp = fmt::format(R"("position": {}, "intensity": {:.3g})", place, intensity);
  const auto area = [&](double facing) {
    return fmt::format(R"("center": {}, "radiance": {:.3g}, "visible_to_camera": false, )"
                       R"("opaque": false)",
                       place, intensity / facing);
  };
  const std::string round =
      fmt::format(R"("radius": {:.3g}, {})", size, area(std::numbers::pi * size * size));
  const std::map<std::string, std::string> keys = {
      {"point", lamp},
      {"spot", lamp + ", " + aim},
      {"distant",
       fmt::format(R"("position": {}, {}, "irradiance": {:.3g})", place, aim, irradiance)},
      {"sphere", round},
      {"disk", round + ", " + aim},
      {"rectangle", fmt::format(R"("edge_u": [{0:.3g}, 0, 0], "edge_v": [0, 0, {0:.3g}], {1}, {2})",
                                size, area(size * size), aim)}};
  if (!keys.contains(type)) throw BadInput("the page cannot add a light of the type {:.20}", type);
  return with_light(std::move(text), shot,
                    fmt::format(R"({{"type": "{}", "name": "", {}}})", type, keys.at(type)), type);
}

std::string with_copied_light(std::string text, const LoadedShot& loaded, size_t index,
                              const WorkingCopy::Read& read) {
  const Light& light = loaded.shot.lights.at(index);
  const Json document = parse_json_text(text);
  const StatedLights lights(document, loaded);
  const std::optional<Path> path = lights.path_of(index);
  std::string copy;
  if (!lights.are_listed()) {
    const Json& changes = member(document, "lights");
    const std::string& key = path->back();
    Json whole = scenes_light(document, key, read);
    if (const Json name = member(whole, "name");
        name.is_string() && name != key && changes.contains(name.get<std::string>()))
      whole = changed_light(std::move(whole), changes[name.get<std::string>()]);
    if (changes.contains(key)) whole = changed_light(std::move(whole), changes[key]);
    copy = to_json_text(whole);
  } else if (loaded.origins[index].label) {
    copy = to_json_text(printed_light(light, path ? document[*path] : Json()));
  } else {
    copy = json_text_at(text, path.value());
  }
  return with_light(std::move(text), loaded.shot, std::move(copy),
                    light.name.empty() ? "copy" : light.name + " copy");
}

std::string without_light(std::string text, const LoadedShot& loaded, size_t index,
                          const WorkingCopy::Read& read) {
  const Json before = parse_json_text(text);
  const StatedLights lights(before, loaded);
  if (!before.contains("lights")) set_json_text(text, Path("/lights"), "{}");
  const Path path = lights.make_place(text, index);
  if (!lights.are_listed() && !scenes_light(before, path.back(), read).is_null()) {
    set_json_text(text, path, "null");
  } else {
    erase_json_text(text, path, "Of a deleted light:");
  }
  if (is_valid_shot(text, read)) return text;

  // A shot may not have a setting for a group that has no light at any frame.
  return without_group_setting(std::move(text), loaded, loaded.shot.lights.at(index).group);
}

}  // namespace ferry
