#pragma once

#include "live/shot_file/working_copy.h"

// Adds lights to the text of a valid shot file, and deletes them. `loaded` is what the text means.
// A file that leaves its list of lights to the scene goes on doing so.
namespace ferry {

// It stands at the camera, and gives `target` the light that shows white as white.
std::string with_new_light(std::string text, const Shot& shot, const std::string& type,
                           Vec3d target);
std::string with_copied_light(std::string text, const LoadedShot& loaded, size_t index,
                              const WorkingCopy::Read& read);
std::string without_light(std::string text, const LoadedShot& loaded, size_t index,
                          const WorkingCopy::Read& read);

}  // namespace ferry
