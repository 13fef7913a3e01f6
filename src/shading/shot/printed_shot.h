#pragma once

#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>
#include <string_view>

#include "shading/shot/shot_json.h"

// A shot that is printed from one frame of an animated file must not hold anything at that frame.
// So it has a checksum of each of its values, which tells what has been edited since. The rest goes
// on following the scene. The print of a still has checksums only for its rules, which are its
// lists other than the lights, so that it drops no rule that the scene gains later. See
// journal/printed-shots.md.
namespace ferry {

inline constexpr std::string_view kPrintedKey = "printed";

// The text of a shot file. `name` is that of the scene's shot, or empty for its first.
std::string printed_shot(Shot shot, const std::string& name);

// What `printed` has for a camera, a light or another record with these values.
nlohmann::json checksums_of(const nlohmann::json& record);

// Where a shot file states one of the lights of the shot that it means.
struct LightInFile {
  std::string id;                    // As in Light.
  std::optional<size_t> item;        // In the file's list of lights, if it is there.
  std::optional<std::string> label;  // Under which `printed` has its checksums, or would have.
};

struct FollowedShot {
  std::string text;
  std::vector<LightInFile> origins;  // Without their ids. None unless the file lists its lights.
  std::map<size_t, std::string> light_changes;  // As in ShotExtras.
};

// Gives a printed shot the scene's values wherever it still has the printed ones. `parse_shot` must
// have accepted the text. Throws BadInput.
FollowedShot following_the_scene(std::string_view text, const std::string& source,
                                 const Shot& scenes);
// The same for its rules alone. `outline` is the file, which need not have its lights. The result
// is for `ShotExtras::lists`.
std::string rules_following_the_scene(const nlohmann::json& outline, const std::string& source,
                                      const Shot& scenes);
// Whether the file has checksums for more than its rules.
bool is_print_of_an_animation(const nlohmann::json& outline);

}  // namespace ferry
