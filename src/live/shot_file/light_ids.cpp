#include "live/shot_file/light_ids.h"

#include <algorithm>

#include "base/error.h"

namespace ferry {

void LightIds::follow(const ItemMatches& places, size_t count) {
  std::vector<uint64_t> ids(count);
  for (size_t old = 0; old < ids_.size(); ++old) {
    if (const std::optional<size_t> now = places.at(old)) ids.at(*now) = ids_[old];
  }
  for (uint64_t& id : ids) {
    if (id == 0) id = ++last_;
  }
  ids_ = std::move(ids);
}

bool LightIds::has(uint64_t id) const { return std::ranges::find(ids_, id) != ids_.end(); }

size_t LightIds::index_of(uint64_t id) const {
  if (!has(id)) throw BadInput("that light is no longer in the shot");
  return std::ranges::find(ids_, id) - ids_.begin();
}

nlohmann::json LightIds::by_index(nlohmann::json patch) const {
  if (!patch.contains("lights_by_id")) return patch;
  const nlohmann::json by_id = std::move(patch["lights_by_id"]);
  patch.erase("lights_by_id");
  for (const auto& light : by_id.items()) {
    const size_t index = index_of(std::strtoull(light.key().c_str(), nullptr, 10));
    patch["lights"][std::to_string(index)] = light.value();
  }
  return patch;
}

}  // namespace ferry
