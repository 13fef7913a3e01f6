#pragma once

#include <span>
#include <string_view>

namespace ferry {

struct PageFile {
  std::string_view name;
  std::string_view text;
};

// Returns the files of the folder files/, which the build embeds in the program.
std::span<const PageFile> page_files();

}  // namespace ferry
