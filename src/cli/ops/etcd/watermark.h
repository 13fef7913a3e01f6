#pragma once

#include <filesystem>

#include "cli/ops/etcd/log_follower.h"

namespace ferry {

// How far a member's log has been seen to reach since the machine started. It is kept in the
// machine's memory, so whatever puts the disk back in time leaves it as it was.
class Watermark {
 public:
  explicit Watermark(const std::filesystem::path& data);

  // Empty if there is none. One that another user has planted counts for nothing.
  LogEnd read() const;
  // Returns false if the machine has no place for it.
  bool write(LogEnd end) const;
  void erase() const;

 private:
  std::filesystem::path file_;
};

}  // namespace ferry
