#pragma once

#include "base/bytes.h"
#include "render/image/image.h"

// What the tev viewer reads from its socket. A packet starts with its whole length and its type.
// Numbers are little-endian, and a zero ends each string. tev never answers.
namespace ferry::tev {

// Shows a black image of the whole frame's size, in place of any that has the name.
Bytes create_image(const std::string& name, const Image& image);
// Every channel, over a part of the image's window.
Bytes update_image(const std::string& name, const Image& image, const PixelRect& rect);

}  // namespace ferry::tev
