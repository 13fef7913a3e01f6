#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "shading/shot/shot_json.h"

// A shot that is printed from one frame of an animated file must not hold the camera and the lights
// at that frame. So it has a checksum of each of their values, which tells what has been edited
// since. The rest goes on following the scene. See journal/printed-shots.md.
namespace ferry {

inline constexpr std::string_view kPrintedKey = "printed";

// The text of a shot file. `name` is that of the scene's shot, or empty for its first.
std::string printed_shot(Shot shot, const std::string& name);

// Returns a shot file's text with the scene's camera and lights wherever it still has the printed
// ones, or nothing if it has no checksums. `parse_shot` must have accepted the text. Throws
// BadInput.
std::optional<std::string> following_the_scene(std::string_view text, const std::string& source,
                                               const Shot& defaults, const ShotFinder& find_base);

}  // namespace ferry
