#pragma once

#include <nlohmann/json.hpp>
#include <string>
#include <string_view>

namespace ferry {

// JSON that a person wrote. A syntax error, a repeated key or runaway nesting is BadInput that
// names `source` and the place.
nlohmann::json parse_strict_json(std::string_view text, const std::string& source);

}  // namespace ferry
