#pragma once

#include "base/system/file.h"

// A short text in the last chunk before a PNG's end, where it is found without reading the picture.
namespace ferry {

// It does nothing to a file that does not end as a PNG does.
void end_png_with_text(File& file, std::string_view keyword, std::string_view text);
// Returns an empty string if the file has no such chunk.
std::string text_at_end_of_png(const File& file, std::string_view keyword);

}  // namespace ferry
