#include "live/shot_file/json_merge.h"

#include <set>

namespace ferry {
namespace {

using Json = nlohmann::json;

std::optional<Json> member(const std::optional<Json>& object, const std::string& key) {
  if (!object || !object->contains(key)) return std::nullopt;
  return std::make_optional(object->at(key));
}

// A vector or a colour is a list, but has no parts that are changed apart.
bool has_parts(const std::optional<Json>& value) {
  return value && (value->is_object() ||
                   (value->is_array() && std::ranges::any_of(*value, &Json::is_structured)));
}

}  // namespace

JsonMerge::JsonMerge(const Json& base, const Json& ours, const Json& theirs) {
  const Value merged =
      merge(std::make_optional(base), std::make_optional(ours), std::make_optional(theirs));
  result_ = merged.value_or(theirs);
}

JsonMerge::Value JsonMerge::merge(const Value& base, const Value& ours, const Value& theirs) {
  if (ours == base || ours == theirs) return theirs;
  if (theirs == base) return ours;
  if (!ours || !theirs || !ours->is_object() || !theirs->is_object()) {
    if (has_parts(ours) || has_parts(theirs)) is_complete_ = false;
    return theirs;
  }
  std::set<std::string> keys;
  for (const auto& entry : ours->items()) keys.insert(entry.key());
  for (const auto& entry : theirs->items()) keys.insert(entry.key());
  Json merged = Json::object();
  for (const std::string& key : keys) {
    if (Value value = merge(member(base, key), member(ours, key), member(theirs, key)))
      merged[key] = std::move(*value);
  }
  return std::make_optional(std::move(merged));
}

}  // namespace ferry
