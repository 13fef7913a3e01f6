#include "import/exact_values.h"

#include <nlohmann/json.hpp>

#include "base/error.h"
#include "base/hash.h"
#include "shading/shot/shot_json.h"

namespace ferry {
namespace {

nlohmann::json camera_and_lights_of(const Shot& shot) {
  const nlohmann::json all = nlohmann::json::parse(shot_to_json(shot));
  nlohmann::json part;
  for (const char* key : {"camera", "lights", "groups"}) part[key] = all.at(key);
  return part;
}

std::string checksum_of(const nlohmann::json& values) {
  return fmt::format("{:016x}", hash_text(values.dump()));
}

}  // namespace

std::string exact_values_for(const Shot& read, const Shot& exact) {
  const nlohmann::json from = camera_and_lights_of(read);
  const nlohmann::json patch = nlohmann::json::diff(from, camera_and_lights_of(exact));
  if (patch.empty()) return {};
  return nlohmann::json{{"of", checksum_of(from)}, {"patch", patch}}.dump();
}

Shot with_exact_values(Shot read, const std::string& text, const std::string& source) try {
  if (text.empty()) return read;
  const nlohmann::json note = nlohmann::json::parse(text);
  const nlohmann::json values = camera_and_lights_of(read);
  if (note.at("of") != checksum_of(values)) return read;
  Shot exact = parse_shot(values.patch(note.at("patch")).dump(), source);
  read.camera = std::move(exact.camera);
  read.lights = std::move(exact.lights);
  read.groups = std::move(exact.groups);
  return read;
} catch (const nlohmann::json::exception& error) {
  throw BadInput("{}: its note of exact values is damaged: {}", source, error.what());
}

}  // namespace ferry
