#pragma once

#include <functional>
#include <nlohmann/json.hpp>
#include <string>
#include <string_view>

namespace ferry {

// A list under a key of the top object that may be too long to hold as JSON. Its items go to `take`
// as they are parsed, and the document is left with an empty list.
struct StreamedList {
  std::string_view key;
  std::function<void(const nlohmann::json& item)> take;
};

// JSON that a person wrote, which may have the comments of C++. A syntax error, a repeated key or
// runaway nesting is BadInput that names `source` and the place.
nlohmann::json parse_strict_json(std::string_view text, const std::string& source,
                                 const StreamedList& streamed);

}  // namespace ferry
