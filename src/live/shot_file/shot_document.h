#pragma once

#include <nlohmann/json.hpp>
#include <optional>

// Finds values, lights and groups in the JSON of a valid shot file.
namespace ferry {

// Null if there is none.
const nlohmann::json& member(const nlohmann::json& object, const std::string& key);

// A still shows each animated value at its first key, so that is the place to change.
nlohmann::json::json_pointer at_first_key(const nlohmann::json& document,
                                          nlohmann::json::json_pointer path);

// Whether a file can change the light of that name by its name.
inline bool can_be_a_key(const std::string& name) { return !name.empty() && name != "keys"; }

// Of the last item with that name, which is the one that counts.
std::optional<size_t> index_of_name(const nlohmann::json& list, const nlohmann::json& name);

}  // namespace ferry
