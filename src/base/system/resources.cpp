#include "base/system/resources.h"

#include <malloc.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <ctime>
#include <filesystem>
#include <fstream>
#include <string>

#include "base/units.h"

namespace ferry {
namespace {

namespace fs = std::filesystem;

// Any ancestor of a group may limit it. A file that is absent or says "max" limits nothing.
uint64_t tightest_limit(const fs::path& mount, fs::path group, const char* file) {
  uint64_t tightest = UINT64_MAX;
  for (;; group = group.parent_path()) {
    uint64_t limit = 0;
    if (std::ifstream(mount / group / file) >> limit) tightest = std::min(tightest, limit);
    if (group.empty()) return tightest;
  }
}

uint64_t machine_memory() {
  return static_cast<uint64_t>(sysconf(_SC_PHYS_PAGES)) * sysconf(_SC_PAGESIZE);
}

uint64_t bytes_in_status(std::string_view label) {
  std::ifstream status("/proc/self/status");
  for (std::string word; status >> word;) {
    uint64_t kilobytes = 0;
    if (word == label && status >> kilobytes) return kilobytes * kKilobyte;
  }
  return 0;
}

}  // namespace

std::optional<MemoryCgroup> MemoryCgroup::of_this_process() {
  std::optional<MemoryCgroup> unified;
  std::ifstream groups("/proc/self/cgroup");
  // Each line is "number:controllers:/group". Version 2 names no controllers, and has those that
  // version 1 has not taken.
  for (std::string line; std::getline(groups, line);) {
    const size_t slash = line.find(":/");
    if (slash == std::string::npos) continue;
    const fs::path group = line.substr(slash + 2);
    if (line.find("memory") < slash) return MemoryCgroup{"/sys/fs/cgroup/memory", group};
    if (line.starts_with("0::")) unified = {"/sys/fs/cgroup", group, true};
  }
  return unified;
}

std::optional<uint64_t> cgroup_memory_limit() {
  const std::optional<MemoryCgroup> group = MemoryCgroup::of_this_process();
  if (!group) return std::nullopt;
  const char* const file = group->is_version_2 ? "memory.max" : "memory.limit_in_bytes";
  const uint64_t limit = tightest_limit(group->mount, group->name, file);
  return limit < machine_memory() ? std::optional(limit) : std::nullopt;
}

uint64_t memory_limit() { return cgroup_memory_limit().value_or(machine_memory()); }

void raise_open_file_limit() {
  rlimit limit{};
  if (getrlimit(RLIMIT_NOFILE, &limit) != 0) return;
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

void give_back_free_memory() { malloc_trim(0); }

double cpu_seconds_used() { return static_cast<double>(std::clock()) / CLOCKS_PER_SEC; }

uint64_t resident_bytes() { return bytes_in_status("VmRSS:"); }

// This avoids getrusage, whose peak is inherited from the parent process.
uint64_t peak_resident_bytes() { return bytes_in_status("VmHWM:"); }

}  // namespace ferry
