#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>

// What the machine gives this process, and what the process has used.
namespace ferry {

// The control group that counts a process's memory.
struct MemoryCgroup {
  static std::optional<MemoryCgroup> of_this_process(const std::filesystem::path& root = "/");

  std::filesystem::path folder() const { return mount / name; }

  std::filesystem::path mount;
  std::filesystem::path name;  // Relative to that.
  bool is_version_2 = false;
};

// The tightest limit of the control groups that the process is in, if the machine has more.
// Version 2 throttles a process at `memory.high`, and kills it at `memory.max`.
std::optional<uint64_t> cgroup_memory_limit(const std::filesystem::path& root = "/");
// That, or the machine's memory.
uint64_t memory_limit();
// The tightest `cpu.max` of those groups, in cores, rounded up. It is INT_MAX if there is none.
int cgroup_cores(const std::filesystem::path& root = "/");

// To the most that is allowed. The usual 1,024 is too few for a node with hundreds of peers.
void raise_open_file_limit();

// Returns to the system what the allocator holds unused. It may take many milliseconds.
void give_back_free_memory();

// On all threads, in user and kernel mode.
double cpu_seconds_used();
// Both count the pages of code and libraries that are in use.
uint64_t resident_bytes();
uint64_t peak_resident_bytes();

}  // namespace ferry
