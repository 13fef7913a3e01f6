#pragma once

#include "render/image.h"

namespace ferry {

// If nearly all that the camera sees has come out black: the likeliest reason, and what to try.
// Otherwise nothing. It does not look at the shot's lights, which a farm does not send back.
std::optional<std::string> explain_dark_frame(const Image& image, const Shot& shot);

// Prints that as a warning.
void warn_if_dark(const Image& image, const Shot& shot);

}  // namespace ferry
