#pragma once

#include <string>

#include "shading/shot/shot.h"

// USD rounds and rearranges the numbers of a camera and of lights. So a layer that is written from
// a shot also has that shot's own numbers, which hold for as long as the layer reads as it first
// did. See journal/shots-as-layers.md.
namespace ferry {

// Returns the text for a layer that reads as `read`, and that differs from `exact` only in that
// way.
std::string exact_values_for(const Shot& read, const Shot& exact);

// Returns the shot as it is if the text is empty, or was made for another camera or other lights.
// Throws BadInput if the text is damaged.
Shot with_exact_values(Shot read, const std::string& text, const std::string& source);

}  // namespace ferry
