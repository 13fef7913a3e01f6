#include "live/shot_file/light_edits.h"

#include <numbers>

#include "base/error.h"
#include "live/shot_file/json_text.h"
#include "live/shot_file/shot_document.h"
#include "shading/shot/shot_json.h"

namespace ferry {
namespace {

using Json = nlohmann::json;
using Path = Json::json_pointer;

constexpr double kSizeOverDistance = 0.1;

size_t count_named(const Shot& shot, const std::string& name) {
  return std::ranges::count(shot.lights, name, &Light::name);
}

std::string with_light(std::string text, const Shot& shot, std::string light,
                       const std::string& stem) {
  std::string name = stem;
  for (int number = 2; count_named(shot, name) > 0; ++number)
    name = fmt::format("{} {}", stem, number);
  if (!parse_json_text(light).contains("keys"))
    set_json_text(light, Path("/name"), Json(name).dump());
  const Json lights = member(parse_json_text(text), "lights");
  if (lights.is_null()) set_json_text(text, Path("/lights"), "{}");
  set_json_text(text, Path("/lights") / (lights.is_array() ? std::to_string(lights.size()) : name),
                light);
  return text;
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

std::string with_copied_light(std::string text, const Shot& shot, size_t index) {
  const Light& light = shot.lights.at(index);
  const Json lights = member(parse_json_text(text), "lights");
  std::string copy(lights.is_array()
                       ? json_text_at(text, Path("/lights") / index)
                       : json_text_at(listed_lights({.lights = {light}}, lights), Path("/0")));
  return with_light(std::move(text), shot, std::move(copy),
                    light.name.empty() ? "copy" : light.name + " copy");
}

std::string without_light(std::string text, const Shot& shot, size_t index,
                          const WorkingCopy::Read& read) {
  const Light& light = shot.lights.at(index);
  Json document = parse_json_text(text);
  // A shot may not have a setting for a group that has no light.
  if (light.group != "default" &&
      std::ranges::count(shot.lights, light.group, &Light::group) == 1 &&
      std::ranges::count(shot.emitters, light.group, &EmitterSetting::group) == 0) {
    while (const auto setting = index_of_name(member(document, "groups"), light.group))
      document["groups"].erase(*setting);
  }
  Json& lights = document["lights"];
  if (lights.is_array() || !can_be_a_key(light.name) || count_named(shot, light.name) > 1) {
    if (!lights.is_array()) {
      const std::string list = listed_lights(shot, lights);
      set_json_text(text, Path("/lights"), list);
      lights = parse_json_text(list);
    }
    lights.erase(index);
  } else {
    if (lights.is_object()) lights.erase(light.name);
    const Json scene =
        document.contains("base") ? Json{{"base", document["base"]}} : Json::object();
    if (count_named(read(scene.dump()), light.name) > 0) lights[light.name] = nullptr;
  }
  set_json_values(text, to_json_text(document));
  return text;
}

std::string listed_lights(const Shot& shot, const Json& by_name) {
  std::string list(json_text_at(shot_to_json(shot), Path("/lights")));
  for (size_t index = 0; index < shot.lights.size(); ++index) {
    for (const auto& [key, value] : member(by_name, shot.lights[index].name).items()) {
      const bool is_animated = value.contains("keys") && key != "rotation";
      if (value.is_string() || is_animated)
        set_json_text(list, Path() / index / key, to_json_text(value));
    }
  }
  return list;
}

}  // namespace ferry
