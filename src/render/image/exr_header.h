#pragma once

#include <ImfFrameBuffer.h>
#include <ImfHeader.h>

#include "render/image/image.h"

// Translates between an Image and OpenEXR's terms, for the writer and the reader.
namespace ferry {

// OpenEXR has one pool for the process. It gets as many threads as the caller may use.
void start_exr_threads();

// In a file the frame starts at zero, so its overscan has negative coordinates.
Imath::Box2i exr_box(const PixelRect& rect, Overscan overscan);

// One header for each part of a file of scan lines in that form. The first has the beauty.
std::vector<Imf::Header> exr_headers(const Image& image, const ExrSettings& form);
// An image with the header's windows and attributes, and no channels. Throws BadInput.
Image image_of_exr_header(const Imf::Header& header);

}  // namespace ferry
