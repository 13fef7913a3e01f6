#pragma once

#include <string_view>

namespace ferry {

// It is among the `source_choices` of a scene's own shot if what moves in that scene only drifts.
// A `shutter_range` cannot tell, since d44ac740 gave the same one to some scenes that truly move.
inline constexpr std::string_view kDriftChoice = "aovs=motion";

}  // namespace ferry
