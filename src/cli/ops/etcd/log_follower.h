#pragma once

#include <compare>
#include <cstdint>
#include <filesystem>

namespace ferry {

// Where a Raft log ends. A later end is what Raft calls more up to date.
struct LogEnd {
  uint64_t term = 0;
  uint64_t index = 0;

  bool is_empty() const { return index == 0; }
  auto operator<=>(const LogEnd&) const = default;
};

// Reads the write-ahead log of etcd 3.4 as far as it can be parsed, and goes on from there as it
// grows. Only etcd can say whether it is undamaged.
class LogFollower {
 public:
  explicit LogFollower(std::filesystem::path folder) : folder_(std::move(folder)) {}

  // Throws Error if a segment cannot be read.
  LogEnd read_on();
  // The id of the cluster that wrote what has been read, or zero.
  uint64_t cluster() const { return cluster_; }

 private:
  void read_segment();

  std::filesystem::path folder_;
  std::filesystem::path segment_;
  uint64_t last_record_ = 0;  // Its offset. It is read again, since it may have been half written.
  LogEnd end_;
  uint64_t cluster_ = 0;
};

}  // namespace ferry
