#pragma once

#include <filesystem>
#include <string>

namespace ferry {

// Evidence that a member's data is what it left there, and not an older copy put in its place. The
// seal is an empty marker file, and a record of that file's inode and ctime, which no copy can
// preserve. A whole disk can be rolled back with its inodes, but not while it is mounted, so a
// reboot or a new mount breaks the seal as well. The watermark shows what these miss. A broken
// seal does not show that anything was lost; it only makes the member start more cautiously.
class Seal {
 public:
  // The folder that etcd keeps its log and store in.
  explicit Seal(std::filesystem::path data) : data_(std::move(data)) {}

  void affix() const;
  bool is_intact() const;

 private:
  std::filesystem::path data_;
};

// Returns the file's inode and creation time, which tell it from a copy, even after a reboot.
// Throws Failure.
std::string file_identity(const std::filesystem::path& file);

}  // namespace ferry
