#include "live/shot_file/shot_document.h"

namespace ferry {

using Json = nlohmann::json;
using Path = Json::json_pointer;

const Json& member(const Json& object, const std::string& key) {
  static const Json kNone;
  return object.contains(key) ? object[key] : kNone;
}

Path at_first_key(const Json& document, Path path) {
  if (!document.contains(path) || !document[path].contains("keys")) return path;
  std::optional<int> first;
  std::string spelling;
  for (const auto& key : document[path]["keys"].items()) {
    const int frame = std::stoi(key.key());
    if (first && frame > *first) continue;
    first = frame;
    spelling = key.key();
  }
  return path / "keys" / spelling;
}

std::optional<size_t> index_of_name(const Json& list, const Json& name) {
  for (size_t index = list.is_array() ? list.size() : 0; index-- > 0;) {
    if (member(list[index], "name") == name) return index;
  }
  return std::nullopt;
}

}  // namespace ferry
