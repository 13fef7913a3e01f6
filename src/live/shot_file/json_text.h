#pragma once

#include <nlohmann/json.hpp>
#include <string>
#include <string_view>

// Changes the text of a JSON document as a person would, so that its comments, its layout and the
// spelling of its other values stay as they are. The text must be valid JSON, comments aside.
namespace ferry {

nlohmann::json parse_json_text(std::string_view text);

// The text of the value at `path`, which must exist.
std::string_view json_text_at(std::string_view text, const nlohmann::json::json_pointer& path);

// Replaces the value at `path`. If there is none, it is added at the end of its object or list,
// which must exist. Comments within the old value go before the new one.
void set_json_text(std::string& text, const nlohmann::json::json_pointer& path,
                   std::string_view value);

// Takes out the entry at `path`, which must exist. Its comments go to the end of its object or
// list, after the comment `heading`, so that they do not seem to be about the next entry.
void erase_json_text(std::string& text, const nlohmann::json::json_pointer& path,
                     std::string_view heading);

// Makes the text mean what `model` does, by changing only the values that differ. An item of a
// list of objects keeps its comments wherever it moves (item_matching.h).
void set_json_values(std::string& text, std::string_view model);

// On one line, with a space after each comma and colon.
std::string to_json_text(const nlohmann::json& value);

}  // namespace ferry
