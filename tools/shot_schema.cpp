// Writes the JSON Schema of a shot. Its keys and their limits come from the lists in
// shading/shot/shot_fields.h, and what they mean from the tables of the guide.
//
//     shot_schema_writer docs/shots.md shot.schema.json

#include <fmt/format.h>

#include <fstream>
#include <map>
#include <nlohmann/json.hpp>
#include <regex>

#include "shading/lights/light_groups.h"
#include "shading/shot/laid_lists.h"
#include "shading/shot/shot_fields.h"
#include "shading/shot/shot_json.h"
#include "shading/shot/shot_reader.h"

namespace ferry {
namespace {

using Json = nlohmann::ordered_json;
using shot_fields::Is;
using shot_fields::Rule;

template <typename T, template <typename...> typename Template>
constexpr bool kIsA = false;
template <template <typename...> typename Template, typename... Args>
constexpr bool kIsA<Template<Args...>, Template> = true;

// What a list of that name may hold at most, which the checker tests apart from its items.
const std::map<std::string_view, size_t> kMostItems = {{"lights", kMaxEmitters},
                                                       {"via", kMaxCameraKeys},
                                                       {"dark", kMaxLightKeys},
                                                       {"deformation", kMaxLightKeys},
                                                       {"blockers", kMaxLightBlockers},
                                                       {"groups", kMaxGroupSettings},
                                                       {"emitters", kMaxEmitterSettings},
                                                       {"objects", kMaxObjectSettings},
                                                       {"materials", kMaxMaterialOverrides},
                                                       {"illuminates", kMaxObjectPatterns},
                                                       {"shadowed_by", kMaxObjectPatterns}};

template <typename Value>
Json schema_of(Rule rule);

// Gathers the keys of one record.
struct ObjectSchema {
  template <typename Value>
  void operator()(std::string_view key, const Value& /*value*/, Rule rule) {
    Json& property = json["properties"][std::string(key)] = schema_of<Value>(rule);
    if (rule.required) json["required"].push_back(key);
    if (kMostItems.contains(key)) property["maxItems"] = kMostItems.at(key);
    if (Is<Value, std::vector<LightKey>>) property["maxItems"] = kMaxLightKeys;
    if (key == "group")
      property["pattern"] = fmt::format("^[A-Za-z0-9_-]{{0,{}}}$", LightGroups::kLongestName);
  }

  Json json = {{"type", "object"}, {"additionalProperties", false}};
};

// The keys that the reader turns into others, so that no record keeps them.
template <typename Record>
void describe_shorthands(const Record& record, ObjectSchema& field) {
  if constexpr (Is<Record, Shot>) {
    for (const char* key : {"base", "$schema"}) field(key, std::string(), {});
    field("shutter", 0.0, shot_fields::kShare);
    field.json["properties"]["printed"]["type"] = "object";
    field.json["properties"][std::string(kReplacesKey)] = {{"type", "array"},
                                                           {"items", {{"enum", kLaidLists}}}};
  }
  if constexpr (Is<Record, AreaLight>)
    std::visit([&](const auto& shape) { describe_shorthands(shape, field); }, record.shape);
  if constexpr (Is<Record, SpotLight> || Is<Record, DistantLight> || Is<Record, DiskShape> ||
                Is<Record, RectangleShape> || Is<Record, MeshShape>) {
    field("look_at", Vec3d{}, {});
  }
  if constexpr (Is<Record, DistantLight>) field("position", Vec3d{}, {});
  if constexpr (Is<Record, RectangleShape>) field("up", Vec3d{}, {});
  if constexpr (Is<Record, MeshShape>) {
    for (const char* key : {"center", "position"})
      field(key, Vec3d{}, {-kFarthestMeshCenter, kFarthestMeshCenter});
    for (const char* key : {"normal", "direction", "up"}) field(key, Vec3d{}, {});
    for (const char* key : {"inner_angle", "outer_angle"}) field(key, 0.0, {0, 180});
    field("intensity", Rgb{}, shot_fields::kBrightness);
    field("radius", 1.0, kMeshRadius);
  }
  if constexpr (Is<Record, EnvironmentLight>) field("rotation", 0.0, {-360, 360});
}

template <typename... Alternatives>
void for_each_alternative(const std::variant<Alternatives...>& /*variant*/, auto visit) {
  (visit(Alternatives{}), ...);
}

Json light_schema() {
  Json types = Json::array();
  const auto add = [&](const auto& source) {
    Light light;
    light.source = source;
    ObjectSchema object;
    object.json["properties"]["type"]["const"] = shot_fields::kLightTypes[types.size()];
    object.json["required"].push_back("type");
    shot_fields::describe(light, object);
    describe_shorthands(source, object);
    types.push_back(object.json);
  };
  for_each_alternative(Light{}.source, [&]<typename Source>(Source source) {
    if constexpr (Is<Source, AreaLight>) {
      for_each_alternative(source.shape, [&](const auto& shape) { add(AreaLight{shape}); });
    } else {
      add(source);
    }
  });
  return {{"oneOf", types}};
}

Json list_of(const Json& items) { return {{"type", "array"}, {"items", items}}; }

Json list_of(const Json& items, size_t count) {
  return {{"type", "array"}, {"items", items}, {"minItems", count}, {"maxItems", count}};
}

template <typename Whole>
Whole nearest(double limit) {
  using Limits = std::numeric_limits<Whole>;
  if (limit >= static_cast<double>(Limits::max())) return Limits::max();
  return static_cast<Whole>(max(limit, static_cast<double>(Limits::min())));
}

template <typename Value>
Json schema_of(Rule rule) {
  if constexpr (Is<Value, bool>) {
    return {{"type", "boolean"}};
  } else if constexpr (std::integral<Value>) {
    return {{"type", "integer"},
            {"minimum", nearest<Value>(rule.least)},
            {"maximum", nearest<Value>(rule.most)}};
  } else if constexpr (std::floating_point<Value>) {
    return {{"type", "number"}, {"minimum", rule.least}, {"maximum", rule.most}};
  } else if constexpr (std::is_enum_v<Value>) {
    return {{"enum", shot_fields::names_of(Value{})}};
  } else if constexpr (Is<Value, std::string>) {
    return {{"type", "string"}, {"maxLength", kMaxShotText}};
  } else if constexpr (Is<Value, Vec3d>) {
    return list_of(schema_of<double>(rule), 3);
  } else if constexpr (Is<Value, Matrix3d>) {
    return list_of(schema_of<Vec3d>(rule), 3);
  } else if constexpr (Is<Value, Rgb>) {
    Json channels = schema_of<Vec3d>(rule);
    if (rule.may_be_wide) channels["items"].erase("minimum");
    return {{"anyOf", {schema_of<float>(rule), channels}}};
  } else if constexpr (Is<Value, Aovs>) {
    const Json of_paths = {{"type", "string"},
                           {"pattern", R"(^([\w-]+(_\*$|(_\*)?=)|(closest_)?primvar:[\w:]+$))"}};
    return list_of({{"anyOf", {{{"enum", aov_names()}}, of_paths}}});
  } else if constexpr (Is<Value, std::optional<PixelRect>>) {
    Json ends = schema_of<std::array<uint32_t, 4>>(rule);
    ends["type"] = {"array", "null"};
    return ends;
  } else if constexpr (kIsA<Value, std::optional>) {
    return schema_of<typename Value::value_type>(rule);
  } else if constexpr (kIsA<Value, std::vector>) {
    return list_of(schema_of<typename Value::value_type>(rule));
  } else if constexpr (std::ranges::range<Value>) {
    return list_of(schema_of<typename Value::value_type>(rule), std::tuple_size_v<Value>);
  } else if constexpr (Is<Value, Light>) {
    return light_schema();
  } else {
    Value record;
    ObjectSchema object;
    shot_fields::describe(record, object);
    describe_shorthands(record, object);
    return object.json;
  }
}

// The lights are a list, or changes by name. The keys of a change depend on the scene's light.
void allow_names(Json& lights) {
  const Json change = {{"type", {"object", "null"}},
                       {"not", {{"type", "object"}, {"required", {"type"}}}}};
  lights["type"] = {"array", "object"};
  lights["additionalProperties"]["anyOf"] = {{{"$ref", "#/properties/lights/items"}}, change};
}

// What the guide says of each key of one table, or of one type of light.
using Meanings = std::map<std::string, std::string>;

std::vector<Meanings> read_tables(std::istream& guide) {
  const std::regex word(R"(\w+)");
  const std::regex link(R"(\[([^\]]*)\]\([^)]*\))");
  std::vector<Meanings> tables(1);
  bool has_types = false;
  for (std::string line; std::getline(guide, line);) {
    if (!line.starts_with("| ")) {
      if (!line.starts_with('|')) has_types = false;
      if (!tables.back().empty()) tables.emplace_back();
      continue;
    }
    has_types = has_types || line.starts_with("| Type |");
    if (has_types && line.starts_with("| `")) tables.emplace_back();
    if (has_types) line.erase(0, line.find('|', 1));
    const std::string keys = line.substr(0, line.find('|', 1));
    const size_t last_cell = line.rfind('|', line.size() - 2) + 2;
    const std::string meaning = line.substr(last_cell, max(line.size() - 2, last_cell) - last_cell);
    if (!keys.starts_with("| `")) continue;
    for (std::sregex_iterator key(keys.begin(), keys.end(), word), end; key != end; ++key)
      tables.back()[key->str()] = std::regex_replace(meaning, link, "$1");
  }
  return tables;
}

// A table tells of an object if the object has all its keys.
void add_meanings(Json& schema, const std::vector<Meanings>& tables) {
  if (!schema.is_structured()) return;
  for (Json& part : schema) add_meanings(part, tables);
  if (!schema.contains("properties")) return;
  Json& properties = schema["properties"];
  const auto is_there = [&](const auto& row) { return properties.contains(row.first); };
  for (const Meanings& table : tables) {
    if (!std::ranges::all_of(table, is_there)) continue;
    for (const auto& [key, meaning] : table) {
      if (!meaning.empty()) properties[key]["description"] = meaning;
    }
  }
}

// Each key of a record gets a line, so that two changes seldom touch the same one.
std::string laid_out(const Json& json, const std::string& line = "\n", bool has_keys = false) {
  const std::string whole = json.dump();
  if (!has_keys && whole.find("\"properties\":") == std::string::npos) return whole;
  std::vector<std::string> parts;
  for (const auto& [key, part] : json.items()) {
    parts.push_back(line + "  " + (json.is_object() ? Json(key).dump() + ": " : "") +
                    laid_out(part, line + "  ", key == "properties"));
  }
  return fmt::format("{}{}{}{}", whole.front(), fmt::join(parts, ","), line, whole.back());
}

}  // namespace
}  // namespace ferry

int main(int count, char** arguments) {
  using namespace ferry;
  if (count != 3) return 2;
  Json schema = {{"$schema", "https://json-schema.org/draft/2020-12/schema"},
                 {"title", "A Ferry shot"},
                 {"description",
                  "One frame of it. See shots.md, which also has keyed values, and the rules that "
                  "relate one key to another."}};
  schema.update(schema_of<Shot>({}));
  allow_names(schema["properties"]["lights"]);
  std::ifstream guide(arguments[1]);
  add_meanings(schema, read_tables(guide));
  return std::ofstream(arguments[2]) << laid_out(schema) << std::endl ? 0 : 1;
}
