#include "client/outputs/mounts.h"

#include <algorithm>
#include <fstream>
#include <sstream>

namespace ferry {
namespace {

// The table has a space, and a few other characters, as a backslash and three octal digits.
std::string unescaped_mount_point(std::string text) {
  for (size_t at = text.find('\\'); at != text.npos && at + 4 <= text.size();
       at = text.find('\\', at + 1))
    text.replace(at, 4, 1,
                 static_cast<char>(std::strtol(text.substr(at + 1, 3).c_str(), nullptr, 8)));
  return text;
}

bool is_one_within_the_other(const std::filesystem::path& one, const std::filesystem::path& other) {
  const auto [in_one, in_other] = std::mismatch(one.begin(), one.end(), other.begin(), other.end());
  return in_one == one.end() || in_other == other.end();
}

}  // namespace

std::set<std::string> mounts_around(std::span<const std::filesystem::path> paths) {
  std::set<std::string> mounts;
  std::ifstream table("/proc/self/mountinfo");
  for (std::string line; std::getline(table, line);) {
    std::string id, parent, device, root, point;
    std::istringstream(line) >> id >> parent >> device >> root >> point;
    const std::filesystem::path place = unescaped_mount_point(point);
    if (std::ranges::any_of(paths,
                            [&](const auto& path) { return is_one_within_the_other(path, place); }))
      mounts.insert(id + " " + device);
  }
  return mounts;
}

}  // namespace ferry
