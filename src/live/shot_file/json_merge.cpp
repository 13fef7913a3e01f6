#include "live/shot_file/json_merge.h"

#include <set>

#include "live/shot_file/shot_document.h"
#include "shading/shot/item_matching.h"
#include "shading/shot/light_settings.h"

namespace ferry {
namespace {

using Json = nlohmann::json;

std::optional<Json> value_of(const std::optional<Json>& object, const std::string& key) {
  if (!object || !object->contains(key)) return std::nullopt;
  return std::make_optional(object->at(key));
}

// A vector or a colour is a list, but has no parts that are changed apart.
bool has_parts(const std::optional<Json>& value) {
  return value && (value->is_object() ||
                   (value->is_array() && std::ranges::any_of(*value, &Json::is_structured)));
}

bool is_object(const std::optional<Json>& value) { return value && value->is_object(); }
bool is_keyed(const std::optional<Json>& value) { return value && value->contains("keys"); }

bool is_list_of_objects(const std::optional<Json>& value) {
  return value && value->is_array() && std::ranges::all_of(*value, &Json::is_object);
}

// The page has a slider for each number of these lists. Returns what they were, or else null.
Json separate_numbers(const std::string& key, const std::optional<Json>& old) {
  if (key == "barn_doors") return old.value_or(Json(DoorSettings{}.angles));
  if (key == "rotation") return old.value_or(Json{0, 0, 0});
  return key == "size" ? old.value_or(Json()) : Json();
}

bool is_like(const std::optional<Json>& value, const Json& list) {
  return list.is_array() && value && value->is_array() && value->size() == list.size();
}

}  // namespace

JsonMerge::JsonMerge(const Json& base, const Json& ours, const Json& theirs, Winner winner)
    : winner_(winner) {
  const Value merged =
      merge(std::make_optional(base), std::make_optional(ours), std::make_optional(theirs));
  result_ = merged.value_or(theirs);
}

JsonMerge::Value JsonMerge::merge(const Value& base, const Value& ours, const Value& theirs) {
  if (ours == base || ours == theirs) return theirs;
  if (theirs == base) return ours;
  if (ours && is_keyed(theirs) && !is_keyed(ours) && !is_keyed(base)) {
    Json keyed = *theirs;
    Json& first = keyed[at_shown_key(keyed, Json::json_pointer(), std::numeric_limits<int>::min())];
    first = merge(base, ours, std::make_optional(first)).value_or(first);
    return std::make_optional(std::move(keyed));
  }
  const bool are_keyed_alike =
      is_keyed(ours) == is_keyed(theirs) && (!is_object(base) || is_keyed(base) == is_keyed(ours));
  if (is_object(ours) && is_object(theirs) && are_keyed_alike)
    return std::make_optional(merge_objects(base, *ours, *theirs));
  if (is_list_of_objects(base) && is_list_of_objects(ours) && is_list_of_objects(theirs))
    return std::make_optional(merge_lists(*base, *ours, *theirs));
  if (has_parts(ours) || has_parts(theirs)) is_complete_ = false;
  return winner_ == Winner::kOurs ? ours : theirs;
}

Json JsonMerge::merge_objects(const Value& base, const Json& ours, const Json& theirs) {
  std::set<std::string> keys;
  for (const auto& entry : ours.items()) keys.insert(entry.key());
  for (const auto& entry : theirs.items()) keys.insert(entry.key());
  const Value our_values = std::make_optional(ours);
  const Value their_values = std::make_optional(theirs);
  Json merged = Json::object();
  for (const std::string& key : keys) {
    const Value old = value_of(base, key);
    const Value our = value_of(our_values, key);
    const Value their = value_of(their_values, key);
    if (const Json numbers = separate_numbers(key, old);
        is_like(our, numbers) && is_like(their, numbers)) {
      for (size_t i = 0; i < numbers.size(); ++i) {
        merged[key][i] = merge(std::make_optional(numbers[i]), std::make_optional((*our)[i]),
                               std::make_optional((*their)[i]))
                             .value();
      }
    } else if (Value value = merge(key == "blockers" && !old && our && their
                                       ? std::make_optional(Json::array())
                                       : old,
                                   our, their)) {
      merged[key] = std::move(*value);
    }
  }
  return merged;
}

// The items are in their order. A light that only ours has needs a name, since it might otherwise
// be another version of one of theirs.
Json JsonMerge::merge_lists(const Json& base, const Json& ours, const Json& theirs) {
  std::vector<Value> items;
  for (const Json& item : theirs) items.push_back(std::make_optional(item));
  const ItemMatches our_places = identify_items(base, ours);
  const ItemMatches their_places = identify_items(base, theirs);
  std::set<size_t> followed;
  for (size_t index = 0; index < base.size(); ++index) {
    const std::optional<size_t> in_ours = our_places[index];
    if (in_ours) followed.insert(*in_ours);
    if (in_ours && *in_ours != *followed.rbegin()) is_complete_ = false;
    const Value old = std::make_optional(base[index]);
    const Value our = in_ours ? std::make_optional(ours[*in_ours]) : std::nullopt;
    if (our == old) continue;
    if (const std::optional<size_t> in_theirs = their_places[index]) {
      items[*in_theirs] = merge(old, our, items[*in_theirs]);
    } else if (our) {
      is_complete_ = false;
    }
  }
  Json merged = Json::array();
  for (Value& item : items) {
    if (item) merged.push_back(std::move(*item));
  }
  for (size_t index = 0; index < ours.size(); ++index) {
    if (followed.contains(index)) continue;
    const Json& item = ours[index];
    if (!item.contains("name") && !item.contains("type")) {
      if (std::find(merged.begin(), merged.end(), item) == merged.end()) merged.push_back(item);
    } else if (!item.contains("name")) {
      is_complete_ = false;
    } else if (const std::optional<size_t> twin = index_of_name(merged, item["name"])) {
      is_complete_ = is_complete_ && merged[*twin] == item;
    } else {
      merged.insert(merged.begin() + static_cast<ptrdiff_t>(std::min(index, merged.size())), item);
    }
  }
  return merged;
}

}  // namespace ferry
