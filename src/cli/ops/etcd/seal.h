#pragma once

#include <filesystem>
#include <string>

namespace ferry {

// Evidence that a member's data is what it left there, and no older copy put in its place. It rests
// on what no copy can carry: the time at which the kernel last changed an inode. A whole disk can
// be rolled back with its inodes, but not while it is mounted, so a reboot or a new mount breaks
// the seal as well. A broken seal proves nothing, and costs only time.
class Seal {
 public:
  // The folder that etcd keeps its log and store in.
  explicit Seal(std::filesystem::path data) : data_(std::move(data)) {}

  // The caller knows that the data holds all that this member has ever promised.
  void affix() const;
  bool is_intact() const;

 private:
  std::filesystem::path data_;
};

// Tells a file from a copy of it, even after a reboot. Throws Failure.
std::string birthmark_of(const std::filesystem::path& file);

}  // namespace ferry
