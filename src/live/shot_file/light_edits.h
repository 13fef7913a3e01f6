#pragma once

#include "live/shot_file/working_copy.h"

// Adds lights to the text of a valid shot file, and deletes them. `shot` is what the text means. A
// file that leaves its list of lights to the scene goes on doing so, wherever a name will serve.
namespace ferry {

// It stands at the camera, and gives `target` the light that shows white as white.
std::string with_new_light(std::string text, const Shot& shot, const std::string& type,
                           Vec3d target);
std::string with_copied_light(std::string text, const Shot& shot, size_t index);
std::string without_light(std::string text, const Shot& shot, size_t index,
                          const WorkingCopy::Read& read);

// The text of a list of all the shot's lights. Their files are named as in `by_name`.
std::string listed_lights(const Shot& shot, const nlohmann::json& by_name);

}  // namespace ferry
