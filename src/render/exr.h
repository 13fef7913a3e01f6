#pragma once

#include <filesystem>

#include "base/bytes.h"
#include "render/image.h"

// 32-bit float, lossless, with Rec. 709 chromaticities. A crop is the data window.
namespace ferry {

Bytes encode_exr(const Image& image);
Image read_exr(const std::filesystem::path& path);

}  // namespace ferry
