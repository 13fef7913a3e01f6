#include "shading/shot/light_identity.h"

#include <fmt/format.h>

#include <unordered_map>

#include "base/hash.h"
#include "shading/shot/shot_json.h"

namespace ferry {
namespace {

std::string id_from(const Light& light, std::string_view traits) {
  return fmt::format("{:.200}{}{:08x}", light.name, kMarkOfAnId,
                     static_cast<uint32_t>(hash_text(traits)));
}

std::vector<Light*> with_no_key_of_their_own(std::vector<Light>& lights) {
  std::unordered_map<std::string_view, size_t> counts;
  for (const Light& light : lights) ++counts[key_of(light)];
  std::vector<Light*> found;
  for (Light& light : lights) {
    const std::string& key = key_of(light);
    if (key.empty() || key == "keys" || counts[key] > 1) found.push_back(&light);
  }
  return found;
}

}  // namespace

void identify_lights(std::vector<Light>& lights) {
  for (Light* light : with_no_key_of_their_own(lights)) {
    const Vec3d at = place_of(*light);
    light->id =
        id_from(*light, fmt::format("{} {} {} {}", light->source.index(), at.x, at.y, at.z));
  }
  std::unordered_map<std::string, size_t> equals;
  for (Light* light : with_no_key_of_their_own(lights)) {
    light->id = id_from(*light, light_to_json(*light));
    if (const size_t count = ++equals[light->id]; count > 1) light->id += fmt::format("-{}", count);
  }
}

}  // namespace ferry
