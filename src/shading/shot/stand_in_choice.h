#pragma once

#include <string_view>

namespace ferry {

// A scene may hold stand-ins for shapes that its file hides from every ray. Its own shot then has
// this prefix among its `source_choices`, once with each kind that `--allow` would have needed.
inline constexpr std::string_view kStandInChoice = "stand-ins=";
// Its file may also have controls that Ferry ignores, and that only a shot's fog would show. After
// this prefix come the name of one, a space, and the name of its light unless it is a setting.
inline constexpr std::string_view kFogChoice = "ignored-in-fog=";

}  // namespace ferry
