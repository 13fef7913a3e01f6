#pragma once

#include <compare>
#include <cstdint>
#include <filesystem>
#include <optional>

#include "cli/ops/etcd/seal.h"

namespace ferry {

// Where a Raft log ends. A later end is what Raft calls more up to date.
struct LogEnd {
  uint64_t term = 0;
  uint64_t index = 0;

  bool is_empty() const { return index == 0; }
  auto operator<=>(const LogEnd&) const = default;
};

// An etcd member's data folder, while etcd is not running on it.
class MemberFolder {
 public:
  // Creates it if need be.
  explicit MemberFolder(std::filesystem::path path);

  // Reads the log as far as it can be parsed. Only etcd can say whether it is undamaged.
  LogEnd log_end() const;
  Seal seal() const;

  // Lets the next start, and only that one, found a cluster. Throws BadInput if there is a log.
  void allow_founding() const;
  // Returns whether founding was allowed, and uses up the permission. It cannot come back after a
  // power loss, or in a restored copy.
  bool take_permission_to_found() const;

  // Moves etcd's data, if there is any, to the sub-folder that it returns. Nothing is deleted.
  std::optional<std::filesystem::path> set_aside() const;

 private:
  std::filesystem::path path_;
};

}  // namespace ferry
