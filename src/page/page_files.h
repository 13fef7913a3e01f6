#pragma once

#include <span>
#include <string_view>

namespace ferry {

struct PageFile {
  std::string_view name;
  std::string_view text;
};

// Those of the folder files/, which the build puts into the program.
std::span<const PageFile> page_files();

}  // namespace ferry
