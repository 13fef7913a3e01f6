#pragma once

#include <filesystem>

#include "render/image/image.h"

// The end of a file's name says what goes into it: every channel as it is for .exr, or a
// tone-mapped picture for .png.
namespace ferry {

// Throws BadInput for any other name.
void check_image_name(const std::filesystem::path& path);
bool is_exr_name(const std::filesystem::path& path);

// The file appears whole or not at all. Throws an Error that names it.
void write_image(const Image& image, const std::filesystem::path& path);

}  // namespace ferry
