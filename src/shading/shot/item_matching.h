#pragma once

#include <nlohmann/json.hpp>
#include <optional>
#include <vector>

namespace ferry {

// Null if there is none.
const nlohmann::json& member(const nlohmann::json& object, const std::string& key);

// For each item of an old list, its index in the new one, if it is still there.
using ItemMatches = std::vector<std::optional<size_t>>;

// Follows the items of a list of objects, such as a shot's lights, through an edit that may have
// added, removed, moved and changed any of them. Equal items are matched first. A changed one keeps
// its type and name, and is known by the values that few others have, or failing that by its place.
// The time is nearly linear in the lists' sizes.
ItemMatches match_items(const nlohmann::json& before, const nlohmann::json& after);
// The same, for where a wrong guess would give one item's changes to another. An item is known by
// an id or a name of its own. One with neither must keep a value that no other had, or all of its
// values but one. Its place is never enough.
ItemMatches identify_items(const nlohmann::json& before, const nlohmann::json& after);

}  // namespace ferry
