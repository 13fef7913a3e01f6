#pragma once

#include <filesystem>

#include "cli/ops/etcd/log_follower.h"

namespace ferry {

// How far a member's log has been seen to reach since the machine started. It is kept in the
// machine's memory, so whatever puts the disk back in time leaves it as it was.
class Watermark {
 public:
  // Members in containers may share that memory, and have the same path.
  Watermark(const std::filesystem::path& folder, const std::string& member);

  // Erases this user's watermarks whose folders are gone, and which have not risen for a day. One
  // whose folder is still there must stay, even if its farm is down.
  static void sweep();

  // Empty if there is none. One that another user has planted counts for nothing.
  LogEnd read() const;
  // Returns false if the machine has no place for it.
  bool write(LogEnd end) const;
  void erase() const;

 private:
  std::string folder_;  // It follows the end in the file.
  std::filesystem::path file_;
};

}  // namespace ferry
