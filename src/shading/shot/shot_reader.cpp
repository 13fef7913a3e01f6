#include "shading/shot/shot_reader.h"

#include <fmt/format.h>

#include <algorithm>

#include "shading/lights/aim.h"
#include "shading/shot/laid_lists.h"
#include "shading/shot/mesh_pose.h"
#include "shading/shot/printed_shot.h"
#include "shading/shot/shot_json.h"
#include "shading/shot/shot_size.h"
#include "shading/shot/strict_json.h"
#include "shading/shot/up_axis.h"

namespace ferry {
namespace {

using Json = nlohmann::json;
using shot_fields::Names;
using shot_fields::Place;
using shot_fields::Rule;

[[noreturn]] void wrong_kind(const Json& json, const Place& place, std::string_view expected) {
  if (json.is_array()) place.fail("must be {}, not a list of {}", expected, json.size());
  if (json.is_object()) place.fail("must be {}, not an object", expected);
  place.fail("must be {}, not {:.40}", expected, json.dump());
}

size_t index_of(std::string_view name, Names names, const Place& place) {
  const auto found = std::ranges::find(names, name);
  if (found == names.end()) place.fail("\"{:.40}\" is not one of {}", name, fmt::join(names, ", "));
  return found - names.begin();
}

size_t read_choice(const Json& json, Names names, const Place& place) {
  if (!json.is_string()) wrong_kind(json, place, fmt::format("one of {}", fmt::join(names, ", ")));
  return index_of(json.get_ref<const std::string&>(), names, place);
}

void read(const Json& json, const Place& place, bool& value) {
  if (!json.is_boolean()) wrong_kind(json, place, "true or false");
  value = json;
}

void read(const Json& json, const Place& place, double& value) {
  if (!json.is_number()) wrong_kind(json, place, "a number");
  value = json;
}

void read(const Json& json, const Place& place, float& value) {
  double exact = 0;
  read(json, place, exact);
  value = static_cast<float>(clamp(exact, -1e38, 1e38));
}

template <std::unsigned_integral Whole>
void read(const Json& json, const Place& place, Whole& value) {
  if (!json.is_number_unsigned()) wrong_kind(json, place, "a whole number, zero or more");
  if (json.get<uint64_t>() > std::numeric_limits<Whole>::max()) {
    place.fail("{} is far too large", json.dump());
  }
  value = json;
}

void read(const Json& json, const Place& place, std::string& value) {
  if (!json.is_string()) wrong_kind(json, place, "a string");
  value = json;
}

template <typename Enumeration>
requires std::is_enum_v<Enumeration>
void read(const Json& json, const Place& place, Enumeration& value) {
  value = static_cast<Enumeration>(read_choice(json, shot_fields::names_of(value), place));
}

template <typename Number, size_t kCount>
void read(const Json& json, const Place& place, std::array<Number, kCount>& numbers) {
  if (!json.is_array() || json.size() != kCount) {
    wrong_kind(json, place, fmt::format("a list of {}", kCount));
  }
  for (size_t i = 0; i < kCount; ++i) read(json[i], place[i], numbers[i]);
}

void read(const Json& json, const Place& place, Vec3d& value) {
  std::array<double, 3> xyz{};
  read(json, place, xyz);
  value = {xyz[0], xyz[1], xyz[2]};
}

void read(const Json& json, const Place& place, Rgb& color) {
  Vec3d channels;
  if (json.is_number()) {
    channels = Vec3d{1, 1, 1} * json.get<double>();
  } else if (json.is_array()) {
    read(json, place, channels);
  } else {
    wrong_kind(json, place, "a number or [red, green, blue]");
  }
  const Vec3f rounded = to_float(channels);
  color = {rounded.x, rounded.y, rounded.z};
}

void read(const Json& json, const Place& place, Matrix3d& matrix) {
  std::array<std::array<double, 3>, 3> rows{};
  read(json, place, rows);
  const auto column = [&](int k) { return Vec3d{rows[0][k], rows[1][k], rows[2][k]}; };
  matrix = {column(0), column(1), column(2)};
}

void read(const Json& json, const Place& place, std::optional<PixelRect>& crop) {
  crop.reset();
  if (json.is_null()) return;
  std::array<uint32_t, 4> ends{};
  read(json, place, ends);
  crop = {ends[0], ends[1], ends[2], ends[3]};
}

template <typename Item>
void read(const Json& json, const Place& place, std::vector<Item>& items);

template <typename Value>
void read(const Json& json, const Place& place, std::optional<Value>& value) {
  read(json, place, value.emplace());
}

void read(const Json& json, const Place& place, Aovs& aovs) {
  if (!json.is_array()) wrong_kind(json, place, "a list of names");
  aovs = {};
  for (size_t i = 0; i < json.size(); ++i) {
    std::string item;
    read(json[i], place[i], item);
    place[i].blame([&] { aovs.add(item); });
  }
}

void read(const Json& json, const Place& place, CameraKey& key);
void read(const Json& json, const Place& place, CameraMotion& motion);
void read(const Json& json, const Place& place, CameraSettings& camera);
void read(const Json& json, const Place& place, PixelFilter& filter);
void read(const Json& json, const Place& place, ExrSettings& exr);
void read(const Json& json, const Place& place, FogSettings& fog);
void read(const Json& json, const Place& place, LightKey& key);
void read(const Json& json, const Place& place, LightBlocker& blocker);
void read(const Json& json, const Place& place, Light& light);
void read(const Json& json, const Place& place, IdleLight& light);
void read(const Json& json, const Place& place, GroupSetting& group);
void read(const Json& json, const Place& place, EmitterSetting& emitter);
void read(const Json& json, const Place& place, ObjectSetting& object);
void read(const Json& json, const Place& place, MaterialOverride& material);

template <typename Item>
void read(const Json& json, const Place& place, std::vector<Item>& items) {
  if (!json.is_array()) wrong_kind(json, place, "a list");
  items.clear();
  for (size_t i = 0; i < json.size(); ++i) read(json[i], place[i], items.emplace_back());
}

// Reads the keys that it is asked for, and then refuses any others.
class ObjectReader {
 public:
  ObjectReader(const Json& json, const Place& place) : json_(json), place_(place) {
    if (!json.is_object()) wrong_kind(json, place, "an object");
  }

  const Json& json() const { return json_; }

  const Json* find(std::string_view key) {
    known_.push_back(key);
    const auto found = json_.find(key);
    return found == json_.end() ? nullptr : &*found;
  }

  void operator()(std::string_view key, auto& value, Rule rule) {
    if (const Json* json = find(key)) {
      read(*json, place_ / key, value);
    } else if (rule.required) {
      missing_ = key;
    }
  }

  // A misspelt key also causes a missing one, and the misspelling is the more useful to report.
  void finish() const {
    if (place_.is_recorded()) return;
    refuse_unknown_keys();
    if (!missing_.empty()) place_.fail("needs \"{}\"", missing_);
  }

  void refuse_unknown_keys() const {
    for (auto item = json_.begin(); item != json_.end(); ++item) {
      if (std::ranges::find(known_, item.key()) != known_.end()) continue;
      place_.fail("unknown key \"{:.40}\"; the keys are {}", item.key(), fmt::join(known_, ", "));
    }
  }

 private:
  const Json& json_;
  const Place& place_;
  std::vector<std::string_view> known_;
  std::string_view missing_;
};

void read_record(const Json& json, const Place& place, auto& record) {
  ObjectReader object(json, place);
  shot_fields::describe(record, object);
  object.finish();
}

void read(const Json& json, const Place& place, CameraKey& key) { read_record(json, place, key); }

void read(const Json& json, const Place& place, CameraMotion& motion) {
  motion.via.clear();  // The scene's keys lead to the scene's end.
  read_record(json, place, motion);
}

void read(const Json& json, const Place& place, CameraSettings& camera) {
  read_record(json, place, camera);
}

void read(const Json& json, const Place& place, LightKey& key) { read_record(json, place, key); }

void read(const Json& json, const Place& place, FogSettings& fog) { read_record(json, place, fog); }

void read(const Json& json, const Place& place, ExrSettings& exr) { read_record(json, place, exr); }

void read(const Json& json, const Place& place, PixelFilter& filter) {
  read_record(json, place, filter);
}

void read(const Json& json, const Place& place, MaterialOverride& material) {
  read_record(json, place, material);
}

void read(const Json& json, const Place& place, IdleLight& light) {
  read_record(json, place, light);
}

void read(const Json& json, const Place& place, GroupSetting& group) {
  read_record(json, place, group);
}

void read(const Json& json, const Place& place, LightBlocker& blocker) {
  read_record(json, place, blocker);
}

void read(const Json& json, const Place& place, EmitterSetting& emitter) {
  read_record(json, place, emitter);
}

void read(const Json& json, const Place& place, ObjectSetting& object) {
  read_record(json, place, object);
}

// These keys are other ways to say how a light is turned, so a Light does not keep them.
void read_turn(ObjectReader& /*object*/, const Place& /*place*/, Vec3d /*zenith*/,
               auto& /*source*/) {}

std::optional<Vec3d> read_point(ObjectReader& object, const Place& place, std::string_view key,
                                double most = Rule::kLargest) {
  std::optional<Vec3d> point;
  object(key, point, {});
  if (point && !(max_component(abs(*point)) <= most))
    (place / key).fail("must be from {:g} to {:g}", -most, most);
  return point;
}

Vec3d direction_to(Vec3d look_at, Vec3d from, const Place& place) {
  if (!std::isnormal(length_squared(look_at - from)))
    (place / "look_at").fail("must differ from where the light is");
  return normalize(look_at - from);
}

void read_turn(ObjectReader& object, const Place& place, Vec3d /*zenith*/, SpotLight& spot) {
  if (const std::optional<Vec3d> look_at = read_point(object, place, "look_at"))
    spot.direction = direction_to(*look_at, spot.position, place);
}

void read_turn(ObjectReader& object, const Place& place, Vec3d /*zenith*/, DistantLight& distant) {
  const std::optional<Vec3d> position = read_point(object, place, "position");
  if (const std::optional<Vec3d> look_at = read_point(object, place, "look_at"))
    distant.direction = direction_to(*look_at, position.value_or(Vec3d{}), place);
}

void read_turn(ObjectReader& object, const Place& place, Vec3d /*zenith*/, DiskShape& disk) {
  if (const std::optional<Vec3d> look_at = read_point(object, place, "look_at"))
    disk.normal = direction_to(*look_at, disk.center, place);
}

void read_turn(ObjectReader& object, const Place& place, Vec3d zenith, RectangleShape& rectangle) {
  const Vec3d up = read_point(object, place, "up").value_or(zenith);
  const std::optional<Vec3d> look_at = read_point(object, place, "look_at");
  if (!look_at) return;
  const Aim aim(direction_to(*look_at, rectangle.center, place), up);
  rectangle.edge_u = -aim.right * length(rectangle.edge_u);
  rectangle.edge_v = aim.up * length(rectangle.edge_v);
}

void read_turn(ObjectReader& object, const Place& place, Vec3d zenith, AreaLight& area) {
  std::visit([&](auto& shape) { read_turn(object, place, zenith, shape); }, area.shape);
}

void read_turn(ObjectReader& object, const Place& place, Vec3d zenith,
               EnvironmentLight& environment) {
  double degrees = 0;
  object("rotation", degrees, {});
  if (std::abs(degrees) > 360) (place / "rotation").fail("must be from -360 to 360");
  if (degrees != 0)
    environment.to_world = Transform::rotate(degrees, zenith).linear * environment.to_world;
}

// Reads a spot's angles and `up` into the beam of a mesh, and returns any intensity.
std::optional<Rgb> read_beam_of_mesh(ObjectReader& object, const Place& place, AreaBeam& beam) {
  std::optional<Rgb> intensity;
  std::optional<double> inner;
  std::optional<double> outer;
  object("intensity", intensity, {});
  object("inner_angle", inner, {});
  object("outer_angle", outer, {});
  beam.ies_up = read_point(object, place, "up").value_or(beam.ies_up);
  if (!intensity && !inner && !outer) return std::nullopt;

  SpotLight spot{.intensity = intensity.value_or(Rgb{}),
                 .outer_angle = outer.value_or(beam.cone_angle)};
  spot.inner_angle = inner.value_or(
      clamp(beam.cone_angle * (1.0 - beam.cone_softness), 0.0, std::abs(spot.outer_angle)));
  check_light({.source = spot}, place);
  if (inner || outer) {
    beam.cone_angle = to_float(spot.outer_angle);
    beam.cone_softness =
        spot.outer_angle > 0 ? to_float(1 - spot.inner_angle / spot.outer_angle) : 0;
  }
  return intensity;
}

// The keys of a disk, and a spot's names for them. See mesh_pose.h.
void read_pose_of_mesh(ObjectReader& object, const Place& place, Light& light) {
  for (const char* key : {"center", "position"}) {
    const std::optional<Vec3d> center = read_point(object, place, key, kFarthestMeshCenter);
    if (!center) continue;
    const Vec3d shift = *center - place_of(light);
    for (Vec3d& position : std::get<MeshShape>(std::get<AreaLight>(light.source).shape).positions)
      position += shift;
  }
  std::optional<Vec3d> normal;
  for (const char* key : {"normal", "direction"}) {
    const std::optional<Vec3d> given = read_point(object, place, key);
    if (!given) continue;
    if (!std::isnormal(length_squared(*given))) (place / key).fail("must not be zero");
    normal = given;
  }
  if (const std::optional<Vec3d> look_at = read_point(object, place, "look_at"))
    normal = direction_to(*look_at, place_of(light), place);
  if (normal) face_mesh_toward(*normal, light);
  std::optional<double> radius;
  object("radius", radius, {});
  if (!radius) return;
  if (*radius < kMeshRadius.least || *radius > kMeshRadius.most)
    (place / "radius").fail("must be from {:g} to {:g}", kMeshRadius.least, kMeshRadius.most);
  give_mesh_a_radius(*radius, light);
}

void read_keys(ObjectReader& object, const Place& place, UpAxis axis, Light& light) {
  const IdleBearings bearings(light);
  shot_fields::describe(light, object);
  const bool is_mesh = mesh_of(light) != nullptr;
  const std::optional<Rgb> intensity =
      is_mesh ? read_beam_of_mesh(object, place, std::get<AreaLight>(light.source).beam)
              : std::nullopt;
  bearings.settle(axis, object.json(), light);
  if (is_mesh) read_pose_of_mesh(object, place, light);
  if (intensity) give_mesh_an_intensity(*intensity, light);
  std::visit([&](auto& source) { read_turn(object, place, zenith_of(axis), source); },
             light.source);
}

void read(const Json& json, const Place& place, Light& light) {
  read_light(json, place, UpAxis::kY, light);
}

}  // namespace

void read_light(const Json& json, const Place& place, UpAxis axis, Light& light) {
  static const std::array<decltype(Light::source), std::size(shot_fields::kLightTypes)> kDefaults =
      {PointLight{},
       SpotLight{},
       DistantLight{},
       EnvironmentLight{},
       AreaLight{SphereShape{}},
       AreaLight{DiskShape{}},
       AreaLight{RectangleShape{}},
       AreaLight{MeshShape{}}};
  ObjectReader object(json, place);
  const Json* type = object.find("type");
  if (!type) place.fail("needs a \"type\": one of {}", fmt::join(shot_fields::kLightTypes, ", "));
  light.source = kDefaults[read_choice(*type, shot_fields::kLightTypes, place / "type")];
  turn_defaults(axis, light);
  // A profile has its own falloff, so no cone cuts it unless the shot gives one.
  if (auto* spot = std::get_if<SpotLight>(&light.source); spot != nullptr && json.contains("ies"))
    spot->inner_angle = spot->outer_angle = 180;
  read_keys(object, place, axis, light);
  object.finish();
}

std::optional<std::string> read_base(const Json& document, const Place& place) {
  std::optional<std::string> base;
  ObjectReader(document, place)("base", base, {});
  return base;
}

// A crop or an overscan that is left to the scene goes on showing the same part of the picture.
std::optional<double> read_settings(const Json& document, const Place& place, Shot& shot) {
  ObjectReader object(document, place);
  object.find("base");
  std::string schema;  // For editors, which then check and complete the file.
  object("$schema", schema, {});
  object.find(kPrintedKey);
  object.find(kReplacesKey);
  Shot scaled{.width = shot.width, .height = shot.height};
  scaled.crop = shot.crop;
  scaled.overscan = shot.overscan;
  shot_fields::describe(shot, object);
  set_resolution(scaled, shot.width, shot.height);
  if (!document.contains("crop")) shot.crop = scaled.crop;
  if (!document.contains("overscan")) shot.overscan = scaled.overscan;
  std::optional<double> shutter;
  object("shutter", shutter, {});
  if (shutter && (*shutter < 0 || *shutter > 1)) (place / "shutter").fail("must be from 0 to 1");
  object.finish();
  return shutter;
}

void read_camera(const Json& json, const Place& place, CameraSettings& camera) {
  read(json, place, camera);
}

void read_light_change(const Json& json, const Place& place, UpAxis axis, Light& light) {
  const std::optional<ObjectPatterns> illuminated = light.illuminates;
  const std::optional<ObjectPatterns> shading = light.shadowed_by;
  ObjectReader object(json, place);
  read_keys(object, place, axis, light);
  object.refuse_unknown_keys();
  if (json.contains("illuminates")) lay_links_over(illuminated, light.illuminates.value());
  if (json.contains("shadowed_by")) lay_links_over(shading, light.shadowed_by.value());
}

Shot parse_recorded_shot(std::string_view json, const std::string& source) {
  const Place place(source, true);
  Shot shot;
  read_record(parse_strict_json(json, source, {"", [](const Json&) {}}), place, shot);
  Shot frame{.width = shot.width, .height = shot.height, .samples = shot.samples};
  frame.crop = shot.crop;
  frame.overscan = shot.overscan;
  check_shot(frame, source);
  check_layers(shot, source);
  return shot;
}

Aovs parse_aovs(std::string_view names) {
  Aovs aovs;
  while (!names.empty()) {
    size_t end = names.find_first_of(",{");
    while (end < names.size() && names[end] == '{')  // An expression may have counts, as {1,3}.
      end = names.find_first_of(",{", names.find('}', end));
    const std::string_view name = names.substr(0, end);
    Place("AOVs").blame([&] { aovs.add(name); });
    names.remove_prefix(min(names.size(), name.size() + 1));
  }
  return aovs;
}

}  // namespace ferry
