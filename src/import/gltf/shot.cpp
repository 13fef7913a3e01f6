#include "import/gltf/shot.h"

#include <algorithm>
#include <map>
#include <sstream>

#include "base/hash.h"
#include "geometry/slab.h"
#include "import/gltf/extensions.h"

namespace ferry::gltf {
namespace {

constexpr std::string_view kLights = "KHR_lights_punctual";
constexpr double kDegreesPerRadian = 180 / std::numbers::pi;
constexpr double kMaxIntensity = 1e15;
constexpr double kLumensPerWatt = 683;
constexpr double kSphere = 4 * std::numbers::pi;

// Cameras and lights look down their -z, and ignore scale.
Vec3d forward_of(const Transform& to_world) { return normalize_or(-to_world.linear.z, {0, 0, -1}); }

double positive(const Json& json) {
  if (json.number() <= 0) json.fail("must be above zero");
  return json.number();
}

// Keeps the length of the longer side.
void set_aspect(Shot& shot, double aspect) {
  const double side = max(shot.width, shot.height);
  shot.width = static_cast<uint32_t>(clamp(side * aspect + 0.5, 1.0, side));
  shot.height = static_cast<uint32_t>(clamp(side / aspect + 0.5, 1.0, side));
}

void read_camera(const Json& json, const Transform& to_world, Shot& shot) {
  CameraSettings& camera = shot.camera;
  const Vec3d forward = forward_of(to_world);
  camera.position = to_world.translation;
  camera.look_at = camera.position + forward;
  camera.up = normalize_or(to_world.linear.y, {0, 1, 0});
  if (length(cross(forward, camera.up)) < 1e-6) json.fail("its node's transform is singular");

  const std::string& type = json["type"].text();
  const Json lens = json[type];
  if (type == "perspective") {
    camera.fov = positive(lens["yfov"]) * kDegreesPerRadian;
    if (camera.fov >= 180) lens["yfov"].fail("must be in radians, and below pi");
    const double aspect = lens["aspectRatio"].number_or(0);
    if (aspect > 0) set_aspect(shot, aspect);
  } else if (type == "orthographic") {
    camera.orthographic_height = 2 * positive(lens["ymag"]);
    set_aspect(shot, positive(lens["xmag"]) / positive(lens["ymag"]));
  } else {
    json["type"].fail("must be perspective or orthographic, and is {}", type);
  }
  camera.near_clip = clamp(lens["znear"].number_or(0), 0.0, double{kMaxCoordinate});
  if (lens["zfar"] && lens["zfar"].number() <= camera.near_clip)
    lens["zfar"].fail("must be beyond znear");
  const double far = lens["zfar"].number_or(0);
  camera.far_clip = far < kMaxCoordinate ? far : 0;
}

bool is_from_photometric_blender(const Document& document) {
  constexpr std::string_view kExporter = "Khronos glTF Blender I/O v";
  const std::string generator = document["asset"]["generator"].text_or("");
  if (!generator.starts_with(kExporter)) return false;
  std::pair<int, int> version;
  char dot = 0;
  std::istringstream(generator.substr(kExporter.size())) >> version.first >> dot >> version.second;
  return version >= std::pair(3, 4);
}

// Blender keeps a lamp's power as a float, and converts it in doubles. So undoing the right
// conversion gives a float again, and undoing another hardly ever does.
bool is_power(const Json& light, double factor, double spread) {
  constexpr double kRounding = 0x1p-49;
  const double power = clamp(light["intensity"].number_or(1), 0.0, kMaxIntensity) / factor * spread;
  return power < kMaxIntensity && abs(power - static_cast<float>(power)) <= power * kRounding;
}

bool was_converted_by(const Json& light, double factor) {
  return is_power(light, factor, 1) || is_power(light, factor, kSphere);
}

// A file does not say which of the exporter's lighting modes it had. Only Standard multiplies.
bool has_unconverted_lights(const Json& lights) {
  const std::vector<Json> all = lights.elements();
  const auto fits_plain = [](const Json& light) { return was_converted_by(light, 1); };
  const auto fits_standard = [](const Json& light) {
    return was_converted_by(light, kLumensPerWatt);
  };
  return std::ranges::all_of(all, fits_plain) && !std::ranges::all_of(all, fits_standard);
}

double scale_of(const Json& light, bool is_keyed, LightScale scale) {
  if (!is_keyed) return scale.still;
  return light["type"].text() == "directional" ? 1 : scale.keys_of_lamps;
}

Light read_light(const Json& json, const Transform& to_world, double scale, Warnings& warnings) {
  const double intensity = clamp(json["intensity"].number_or(1) * scale, 0.0, kMaxIntensity);
  const Rgb color = json["color"].color_or(Rgb::gray(1)) * static_cast<float>(intensity);
  if (json["range"] && json["type"].text() != "directional" && !is_black(color))
    warnings.unsupported(Unsupported::kLights, json.place(), "a light's range is ignored");

  Light light{json.name_or("")};
  const std::string& type = json["type"].text();
  if (type == "point") {
    light.source = PointLight{to_world.translation, color};
  } else if (type == "directional") {
    light.source = DistantLight{forward_of(to_world), color};
  } else if (type == "spot") {
    const double outer = json["spot"]["outerConeAngle"].number_or(std::numbers::pi / 4);
    const double inner = json["spot"]["innerConeAngle"].number_or(0);
    const double outer_degrees = clamp(outer * kDegreesPerRadian, 0.01, 90.0);
    light.source = SpotLight{to_world.translation, forward_of(to_world), color,
                             clamp(inner * kDegreesPerRadian, 0.0, outer_degrees), outer_degrees};
  } else {
    json["type"].fail("must be point, spot or directional, and is {}", type);
  }
  return light;
}

// A light that may move cannot be known by where it stands, and an export may renumber the nodes.
// So it goes by its node's name, or failing that by its pose with no animation.
void identify_by_nodes(std::vector<Light>& lights, const Document& document,
                       const std::vector<size_t>& nodes) {
  const auto node_name = [&](size_t i) -> std::string {
    return document["nodes"].at(nodes[i]).name_or("");
  };
  std::map<std::string_view, size_t> counts;
  std::map<std::pair<std::string_view, std::string>, size_t> namesakes;
  for (size_t i = 0; i < lights.size(); ++i) {
    ++counts[lights[i].name];
    ++namesakes[{lights[i].name, node_name(i)}];
  }
  Warnings unheard;
  std::optional<NodeTree> at_rest;
  std::map<std::string, size_t> equals;
  for (size_t i = 0; i < lights.size(); ++i) {
    Light& light = lights[i];
    if (!light.name.empty() && counts[light.name] == 1) continue;
    std::string traits = node_name(i);
    if (traits.empty() || namesakes[{light.name, traits}] > 1) {
      if (!at_rest) at_rest.emplace(document, ImportOptions(), unheard);
      const Transform& pose = at_rest->to_world(nodes[i]);
      for (const Vec3d part : {pose.translation, forward_of(pose)})
        traits += fmt::format(" {} {} {}", part.x + 0.0, part.y + 0.0, part.z + 0.0);
    }
    light.id = fmt::format("{:.200}#{:08x}", light.name, static_cast<uint32_t>(hash_text(traits)));
    if (const size_t count = ++equals[light.id]; count > 1) light.id += fmt::format("-{}", count);
  }
}

}  // namespace

LightScale light_scale(const Document& document, Warnings& warnings) {
  const Json lights = document["extensions"][kLights]["lights"];
  if (lights.size() == 0 || !is_from_photometric_blender(document)) return {};
  if (has_unconverted_lights(lights)) {
    warnings.warn(lights.place(),
                  "Blender's lights are not divided by 683, since their numbers are not those of "
                  "its Standard lighting mode");
    const auto is_raw = [](const Json& light) { return is_power(light, 1, 1); };
    return {1, std::ranges::all_of(lights.elements(), is_raw) ? 1 : 1 / kSphere};
  }
  warnings.warn(lights.place(),
                "Blender's lights are divided by 683, to be as bright as they were");
  return {1 / kLumensPerWatt, 1 / kLumensPerWatt / kSphere};
}

ImportedShot import_shot(const Document& document, const NodeTree& nodes, LightScale scale,
                         Warnings& warnings) {
  const Json lights = document["extensions"][kLights]["lights"];
  ImportedShot imported{.emission_may_be_ornament = true};
  imported.is_dark_on_purpose = lights.size() > 0 && nodes.animation().hides_nodes();
  if (const std::optional<size_t> index = nodes.first_camera()) {
    const size_t number = document["nodes"].at(*index)["camera"].index_into(document["cameras"]);
    const Json camera = document["cameras"].at(number);
    if (const std::optional<std::string> channel = nodes.animation().lens_change(number)) {
      warnings.unsupported(Unsupported::kMotion, *channel,
                           "a lens that changes while the shutter is open is not blurred");
    }
    report_unread_extensions(document, camera, Unsupported::kCamera, warnings);
    read_camera(camera, nodes.to_world(*index), imported.shot);
    imported.shot.camera.motion = nodes.keys_of(*index).camera_motion(-1);
    imported.has_camera = true;
  }
  std::vector<size_t> carriers;
  std::vector<Light> all;
  const auto is_shown = [&](size_t node) {
    return std::ranges::binary_search(nodes.shown(), node);
  };
  for (const size_t index : nodes.ever_shown()) {
    const Json reference = document["nodes"].at(index).extension(kLights)["light"];
    if (!reference) continue;
    const Json light = reference.element_of(lights);
    carriers.push_back(index);
    all.push_back({light.name_or("")});
    if (!is_shown(index)) continue;
    report_unread_extensions(document, light, Unsupported::kLights, warnings);
    const bool is_keyed = nodes.animation().plays(
        fmt::format("/extensions/{}/lights/{}/intensity", kLights, reference.integer()));
    all.back() =
        read_light(light, nodes.to_world(index), scale_of(light, is_keyed, scale), warnings);
    carry(all.back(), nodes.keys_of(index).keys());
  }
  if (document["animations"].size() > 0) identify_by_nodes(all, document, carriers);
  for (size_t i = 0; i < all.size(); ++i) {
    if (nodes.blinks(carriers[i]))
      imported.roster.add_light({all[i].name, all[i].id, all[i].group});
    if (is_shown(carriers[i])) imported.shot.lights.push_back(std::move(all[i]));
  }
  return imported;
}

}  // namespace ferry::gltf
