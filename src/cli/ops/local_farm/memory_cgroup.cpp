#include "cli/ops/local_farm/memory_cgroup.h"

#include <sys/stat.h>
#include <unistd.h>

#include <cstring>
#include <fstream>

#include "base/error.h"
#include "base/system/resources.h"

namespace ferry {
namespace {

namespace fs = std::filesystem;

constexpr const char* kAdvice =
    "--cgroup needs root, or a cgroup of your own: `systemd-run --user --scope -p Delegate=yes "
    "ferry farm up ...`";

bool try_to_set(const fs::path& file, const std::string& value) {
  return static_cast<bool>(std::ofstream(file) << value << std::flush);
}

void set(const fs::path& file, const std::string& value) {
  if (!try_to_set(file, value)) {
    throw Failure("{}: cannot write '{}': {}; {}", file.string(), value, std::strerror(errno),
                  kAdvice);
  }
}

void make_group(const fs::path& group) {
  if (mkdir(group.c_str(), 0755) != 0 && errno != EEXIST) {
    throw Failure("{}: cannot create: {}; {}", group.string(), std::strerror(errno), kAdvice);
  }
}

// In version 2, a group that limits its children may hold no process itself, unless it is the root.
void allow_limits_below(const fs::path& group) {
  const fs::path control = group / "cgroup.subtree_control";
  if (try_to_set(control, "+memory")) return;
  const fs::path aside = group / "ferry-control";
  make_group(aside);
  set(aside / "cgroup.procs", "0");
  if (try_to_set(control, "+memory")) return;
  try_to_set(group / "cgroup.procs", "0");
  remove_memory_cgroup(aside);
  throw Failure("{}: has other processes in it, or no memory controller; {}", group.string(),
                kAdvice);
}

}  // namespace

fs::path own_memory_cgroup() {
  const std::optional<MemoryCgroup> own = MemoryCgroup::of_this_process();
  if (!own) throw Failure("--cgroup: this machine has no memory cgroups");
  if (own->is_version_2) allow_limits_below(own->folder());
  return own->folder();
}

void make_memory_cgroup(const fs::path& group, uint64_t bytes) {
  make_group(group);
  if (fs::exists(group / "memory.max")) {
    set(group / "memory.max", std::to_string(bytes));
    try_to_set(group / "memory.swap.max", "0");
  } else {
    set(group / "memory.limit_in_bytes", std::to_string(bytes));
    try_to_set(group / "memory.swappiness", "0");
  }
}

void remove_memory_cgroup(const fs::path& group) { rmdir(group.c_str()); }

}  // namespace ferry
