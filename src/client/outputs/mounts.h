#pragma once

#include <filesystem>
#include <set>
#include <span>

namespace ferry {

// Names the mounts that are above or below one of these paths. It asks only the kernel's table, so
// it returns even if they hang.
std::set<std::string> mounts_around(std::span<const std::filesystem::path> paths);

}  // namespace ferry
