#include "import/usd/shot_differences.h"

#include <fmt/format.h>

#include "base/math/elementary.h"
#include "base/name_pattern.h"
#include "shading/lights/light_groups.h"
#include "shading/shot/shot_json.h"

namespace ferry::usd {
namespace {

using Keys = nlohmann::json;

constexpr double kRoundingShare = 1e-5;  // A few steps in floats.

// A light that is no prim gets one.
std::string path_of_light(const Light& light, std::set<std::string>& taken) {
  if (light.name.starts_with('/')) return light.name;
  std::string stem = "light_" + light.name;
  std::ranges::replace_if(
      stem, [](uint8_t letter) { return std::isalnum(letter) == 0; }, '_');
  std::string path = "/lights_of_the_shot/" + stem;
  for (int number = 2; !taken.insert(path).second; ++number)
    path = fmt::format("/lights_of_the_shot/{}_{}", stem, number);
  return path;
}

// An object that the scene does not list can be matched only by its whole name, or by a lone `*`.
Keys members_of_link(const Keys& list, const NameList& objects) {
  std::vector<std::pair<NamePattern, bool>> rules;
  std::set<std::string, std::less<>> names = objects.all();
  for (const std::string text : list) {
    const bool takes_away = text.starts_with('!');
    const NamePattern& pattern = rules.emplace_back(text.substr(takes_away), !takes_away).first;
    if (!pattern.has_wildcards() && pattern.prefix().starts_with('/'))
      names.insert(pattern.prefix());
  }
  const auto has = [&](std::string_view name) {
    const auto matches = [&](const auto& rule) { return rule.first.matches(name); };
    const auto last = std::find_if(rules.rbegin(), rules.rend(), matches);
    return last != rules.rend() ? last->second : !rules.empty() && !rules.front().second;
  };
  const auto count = static_cast<size_t>(std::ranges::count_if(names, has));
  const bool has_all = objects.all().size() < NameList::kMost ? 2 * count > names.size() : has("");
  std::erase_if(names, [&](const std::string& name) { return has(name) == has_all; });
  return {{"all", has_all}, {"but", names}};
}

Vec3d vector_in(const Keys& list) { return {list.at(0), list.at(1), list.at(2)}; }
Keys unit_keys(Vec3d v) {
  const Vec3d unit = length(v) > 0 ? normalize(v) : v;
  return {unit.x, unit.y, unit.z};
}

// Only the part of it that is across the axis counts.
Keys up_across(Vec3d up, Vec3d axis) { return unit_keys(cross(cross(axis, up), axis)); }

Vec3d axis_of_light(const Keys& light) {
  for (const char* key : {"direction", "axis", "normal"}) {
    if (light.contains(key)) return vector_in(light[key]);
  }
  if (light.contains("edge_u"))
    return cross(vector_in(light["edge_u"]), vector_in(light["edge_v"]));
  return {0, -1, 0};
}

// Two lights that give the same light have nearly equal plain forms.
Keys plain_light(Keys light) {
  const auto take = [&](const char* key, Keys usual) {
    Keys value = light.value(key, std::move(usual));
    light.erase(key);
    return value;
  };
  const bool is_lamp = light.contains("intensity");
  const char* const own = is_lamp                        ? "intensity"
                          : light.contains("irradiance") ? "irradiance"
                                                         : "radiance";
  const Vec3d color = vector_in(light[own]) * vector_in(take("factor", {})) *
                      elementary::exp2(take("exposure", 0).get<double>());
  const bool is_seen = take("visible_to_camera", true).get<bool>() && !is_lamp;
  const bool is_mirrored = take("visible_in_reflections", true);
  const double specular = take("specular", 1);
  light[own] = Keys::array();
  for (const double share :
       {take("diffuse", 1).get<double>(), is_mirrored ? specular : 0, 1.0 * is_seen})
    light[own].insert(light[own].end(), {color.x * share, color.y * share, color.z * share});

  const bool has_top = !light.value("ies", "").empty() || !light.value("gobo", "").empty() ||
                       light.contains("barn_doors") || light.contains("barn_softness");
  const Vec3d axis = axis_of_light(light);
  for (const char* key : {"up", "ies_up"}) {
    if (const Keys up = take(key, {}); has_top && !up.is_null())
      light[key] = up_across(vector_in(up), axis);
  }
  for (const char* key : {"direction", "normal", "axis"}) {
    if (light.contains(key)) light[key] = unit_keys(vector_in(light[key]));
  }
  if (light.value("ies", "").empty()) {
    for (const char* key : {"ies", "ies_normalized"}) light.erase(key);
  }
  if (light.value("gobo", "").empty()) light.erase("gobo");
  if (light.value("image", "").empty()) {
    for (const char* key : {"mapping", "matrix", "mirrored"}) light.erase(key);
  }
  if (light.value("inner_angle", 0.0) == light.value("outer_angle", 0.0))
    light.erase("fades_by_angle");
  if (light.value("radius", 0.0) == 0) light.erase("shows_ball");
  light.erase("name");
  return light;
}

Keys plain_camera(const Keys& shot) {
  Keys camera = shot["camera"];
  const Vec3d forward = vector_in(camera["look_at"]) - vector_in(camera["position"]);
  camera["look_at"] = unit_keys(forward);
  camera["up"] = up_across(vector_in(camera["up"]), forward);
  if (camera["lens_radius"] == 0) camera.erase("focus_distance");
  if (camera["orthographic_height"] != 0) {
    for (const char* key : {"fov", "fov_axis"}) camera.erase(key);
  } else if (camera["fov_axis"] == "shorter") {
    const double width = shot["resolution"][0].get<double>() * camera["pixel_aspect"].get<double>();
    camera["fov_axis"] = width < shot["resolution"][1].get<double>() ? "horizontal" : "vertical";
  }
  return camera;
}

double largest_in(const Keys& value) {
  if (value.is_number()) return std::abs(value.get<double>());
  double largest = 0;
  if (value.is_structured()) {
    for (const Keys& part : value) largest = max(largest, largest_in(part));
  }
  return largest;
}

// The numbers of one list share a scale, since a rounding in one of them moves the others.
bool is_near(const Keys& one, const Keys& other, double scale = 0) {
  if (one.is_array() || one.is_number()) scale = max(scale, largest_in(one));
  if (one.is_number() && other.is_number())
    return std::abs(one.get<double>() - other.get<double>()) <= kRoundingShare * scale;
  if (!one.is_structured() || one.type() != other.type() || one.size() != other.size())
    return one == other;
  for (auto a = one.begin(), b = other.begin(); a != one.end(); ++a, ++b) {
    if ((one.is_object() && a.key() != b.key()) || !is_near(*a, *b, one.is_array() ? scale : 0))
      return false;
  }
  return true;
}

std::vector<std::string> keys_that_differ(const Keys& one, const Keys& other, bool must_be_equal) {
  Keys both = one;
  both.update(other);
  std::vector<std::string> keys;
  for (const auto& item : both.items()) {
    const Keys first = one.value(item.key(), Keys());
    const Keys second = other.value(item.key(), Keys());
    if (must_be_equal ? first != second : !is_near(first, second)) keys.push_back(item.key());
  }
  return keys;
}

void add_light_differences(const Keys& read, const Keys& wanted, std::vector<std::string>& found) {
  const auto place_of = [](const Keys& light) {
    return light.value("path", "") + light.value("id", "");
  };
  std::multimap<std::string, const Keys*> unmatched;
  for (const Keys& light : read) unmatched.emplace(place_of(light), &light);
  for (const Keys& light : wanted) {
    const std::string name = light.value(light["name"] == "" ? "path" : "name", "");
    const auto match = unmatched.lower_bound(place_of(light));
    if (match == unmatched.end() || match->first != place_of(light)) {
      found.push_back(fmt::format("the {} light {}", light.value("type", ""), name));
      continue;
    }
    if (*match->second != light) {
      const auto keys = keys_that_differ(plain_light(*match->second), plain_light(light), false);
      if (!keys.empty())
        found.push_back(fmt::format("`{}` of the light {}", fmt::join(keys, "`, `"), name));
    }
    unmatched.erase(match);
  }
  for (const auto& light : unmatched) found.push_back("the removal of the light " + light.first);
}

}  // namespace

Keys as_for_a_stage(const Shot& shot, const NameList& objects) {
  Keys keys = Keys::parse(shot_to_file_text(shot));
  std::set<std::string> paths;
  std::map<Keys, Keys> links{{Keys(), {{"all", true}, {"but", Keys::array()}}}};
  for (size_t i = 0; i < shot.lights.size(); ++i) {
    Keys& light = keys["lights"][i];
    light["path"] = path_of_light(shot.lights[i], paths);
    const auto group =
        std::ranges::find(shot.groups, LightGroups::name_of(shot.lights[i]), &GroupSetting::name);
    const Rgb factor = group == shot.groups.end() ? Rgb::gray(1) : group->tint * group->gain;
    light["factor"] = {factor.r, factor.g, factor.b};
    for (const char* kind : {"illuminates", "shadowed_by"}) {
      const auto [link, is_new] = links.try_emplace(light[kind]);
      if (is_new) link->second = members_of_link(light[kind], objects);
      light[kind] = link->second;
    }
  }
  return keys;
}

std::vector<std::string> shot_differences(const Keys& read, const Keys& wanted) {
  std::vector<std::string> found;
  for (const std::string& key : keys_that_differ(read, wanted, true)) {
    if (key == "lights") {
      add_light_differences(read[key], wanted[key], found);
    } else if (key != "camera" && key != "groups" && key != "idle_lights" && key != "up_axis") {
      found.push_back(fmt::format("`{}`", key));
    }
  }
  for (const std::string& key : keys_that_differ(plain_camera(read), plain_camera(wanted), false))
    found.push_back(fmt::format("the camera's `{}`", key));
  return found;
}

}  // namespace ferry::usd
