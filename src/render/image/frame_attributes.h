#pragma once

#include "render/image/image.h"

namespace ferry {

// Adds what a compositor needs to know of a frame: its camera, and as far as the shot says, its
// number, rate, shutter and source. docs/pictures.md lists the attributes.
void add_frame_attributes(const Shot& shot, Image& header);

}  // namespace ferry
