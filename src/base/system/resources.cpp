#include "base/system/resources.h"

#include <malloc.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <climits>
#include <ctime>
#include <filesystem>
#include <fstream>
#include <string>

#include "base/units.h"

namespace ferry {
namespace {

namespace fs = std::filesystem;

// Any ancestor of a group may limit it. A file that is absent or says "max" limits nothing. A quota
// is followed by its period.
uint64_t tightest_limit(const fs::path& mount, fs::path group, const char* file) {
  uint64_t tightest = UINT64_MAX;
  for (;; group = group.parent_path()) {
    std::ifstream text(mount / group / file);
    if (uint64_t limit = 0; text >> limit) {
      if (uint64_t period = 0; text >> period && period > 0) limit = (limit + period - 1) / period;
      tightest = std::min(tightest, limit);
    }
    if (group.empty()) return tightest;
  }
}

uint64_t machine_memory() {
  return static_cast<uint64_t>(sysconf(_SC_PHYS_PAGES)) * sysconf(_SC_PAGESIZE);
}

uint64_t bytes_in_status(std::string_view label) {
  std::ifstream status("/proc/self/status");
  for (std::string line; std::getline(status, line);) {
    if (line.starts_with(label)) return std::stoull(line.substr(label.size())) * kKilobyte;
  }
  return 0;
}

}  // namespace

std::optional<MemoryCgroup> MemoryCgroup::of_this_process(const fs::path& root) {
  std::optional<MemoryCgroup> unified;
  std::ifstream groups(root / "proc/self/cgroup");
  // Each line is "number:controllers:/group". Version 2 names no controllers, and has those that
  // version 1 has not taken.
  for (std::string line; std::getline(groups, line);) {
    const size_t slash = line.find(":/");
    if (slash == std::string::npos) continue;
    const fs::path group = line.substr(slash + 2);
    if (line.find("memory") < slash) return MemoryCgroup{root / "sys/fs/cgroup/memory", group};
    if (line.starts_with("0::")) unified = {root / "sys/fs/cgroup", group, true};
  }
  return unified;
}

std::optional<uint64_t> cgroup_memory_limit(const fs::path& root) {
  const std::optional<MemoryCgroup> group = MemoryCgroup::of_this_process(root);
  if (!group) return std::nullopt;
  uint64_t limit = UINT64_MAX;
  for (const char* file : {"memory.max", "memory.high", "memory.limit_in_bytes"})
    limit = std::min(limit, tightest_limit(group->mount, group->name, file));
  return limit < machine_memory() ? std::optional(limit) : std::nullopt;
}

uint64_t memory_limit() { return cgroup_memory_limit().value_or(machine_memory()); }

int cgroup_cores(const fs::path& root) {
  uint64_t cores = INT_MAX;
  std::ifstream groups(root / "proc/self/cgroup");
  for (std::string line; std::getline(groups, line);) {
    if (line.starts_with("0::/"))
      cores = std::clamp<uint64_t>(
          tightest_limit(root / "sys/fs/cgroup", line.substr(4), "cpu.max"), 1, cores);
  }
  return static_cast<int>(cores);
}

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
