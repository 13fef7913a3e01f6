#pragma once

#include <string_view>

namespace ferry {

// A scene may hold stand-ins for shapes that its file hides from every ray. Its own shot then has
// this prefix among its `source_choices`, once with each kind that `--allow` would have needed.
inline constexpr std::string_view kStandInChoice = "stand-ins=";

}  // namespace ferry
