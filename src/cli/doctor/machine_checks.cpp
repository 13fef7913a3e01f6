#include "cli/doctor/machine_checks.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <netdb.h>
#include <sys/resource.h>
#include <sys/statfs.h>
#include <tbb/info.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <cstring>

#include "base/error.h"
#include "base/system/file.h"
#include "base/system/resources.h"
#include "protocol/memory_budget.h"

namespace ferry {
namespace {

namespace fs = std::filesystem;

constexpr rlim_t kLeastOpenFiles = 8192;
constexpr uint64_t kLowLocalDisk = kGigabyte;
// A preview waits for two workers' syncs and then etcd's, and etcd's heartbeat is 100 ms.
constexpr double kSlowSync = 0.05;
constexpr size_t kSyncs = 9;
constexpr timeval kConnectTimeout{2, 0};

// Returns the median time of a sync. Throws Failure.
double seconds_to_sync(const fs::path& folder) {
  std::string name = folder / ".ferry-doctor-XXXXXX";
  File file(folder, mkostemp(name.data(), O_CLOEXEC));
  if (file.descriptor() < 0)
    throw Failure("{}: cannot write: {}", folder.string(), std::strerror(errno));
  unlink(name.c_str());
  std::array<double, kSyncs> times{};
  for (double& time : times) {
    const auto start = std::chrono::steady_clock::now();
    file.append(Bytes(4 * kKilobyte));
    file.sync();
    time = std::chrono::duration<double>(std::chrono::steady_clock::now() - start).count();
  }
  std::ranges::sort(times);
  return times[kSyncs / 2];
}

void check_file_system(const fs::path& folder, Findings& findings) {
  struct statfs system {};
  if (statfs(folder.c_str(), &system) != 0) return;
  if (system.f_type == TMPFS_MAGIC || system.f_type == RAMFS_MAGIC) {
    findings.problem(
        "disk",
        folder.string() + " is in memory, so it counts against the cap and survives no reboot",
        "Put --data-dir on a local disk");
  } else if (system.f_type == NFS_SUPER_MAGIC || system.f_type == CIFS_SUPER_MAGIC ||
             system.f_type == SMB2_SUPER_MAGIC || system.f_type == CEPH_SUPER_MAGIC) {
    findings.warning("disk", folder.string() + " is on a server, with which both copies could fail",
                     "Put --data-dir on a local disk");
  }
}

// Returns zero, or errno. Throws BadInput if the host has no address.
int try_socket(const HostPort& address, int (*action)(int, const sockaddr*, socklen_t)) {
  const addrinfo wanted{.ai_socktype = SOCK_STREAM};
  addrinfo* found = nullptr;
  if (const int error =
          getaddrinfo(address.host.c_str(), std::to_string(address.port).c_str(), &wanted, &found))
    throw BadInput("{}: {}", address.host, gai_strerror(error));
  const std::unique_ptr<addrinfo, decltype(&freeaddrinfo)> owner(found, freeaddrinfo);
  int error = 0;
  for (const addrinfo* one = found; one != nullptr; one = one->ai_next) {
    const File probe({}, socket(one->ai_family, SOCK_STREAM | SOCK_CLOEXEC, 0));
    const int yes = 1;
    setsockopt(probe.descriptor(), SOL_SOCKET, SO_REUSEADDR, &yes, sizeof yes);
    setsockopt(probe.descriptor(), SOL_SOCKET, SO_SNDTIMEO, &kConnectTimeout,
               sizeof kConnectTimeout);
    if (action(probe.descriptor(), one->ai_addr, one->ai_addrlen) == 0) return 0;
    error = errno == EINPROGRESS ? ETIMEDOUT : errno;
  }
  return error;
}

}  // namespace

void check_cores(uint32_t threads, Findings& findings) {
  const auto cores = static_cast<uint32_t>(tbb::info::default_concurrency());
  const std::string what = fmt::format("{} thread(s) on {} core(s) with AVX2", threads, cores);
  if (threads > cores) {
    findings.warning("cpu", what, "Lower --threads, or it will be given more than it can trace");
  } else {
    findings.fine("cpu", what);
  }
}

void check_memory(std::optional<uint64_t> cap, uint32_t threads, Findings& findings) {
  const std::optional<MemoryCgroup> group = MemoryCgroup::of_this_process();
  const std::optional<uint64_t> limit = cgroup_memory_limit();
  if (!group) {
    return (findings.*(cap ? &Findings::warning : &Findings::problem))(
        "cgroup", "this machine has no memory cgroups, so nothing can enforce the cap",
        "Boot with cgroup_enable=memory");
  }
  findings.fine("cgroup", fmt::format("version {}, with {} here", group->is_version_2 ? 2 : 1,
                                      limit ? "a limit of " + format_size(*limit) : "no limit"));
  if (!cap && !limit)
    return findings.fine("memory", "the cap will be the limit that the worker is started under");
  const uint64_t bytes = cap ? *cap : *limit;
  if (bytes < MemoryBudget::kLeastCap) {
    findings.problem("memory", format_size(bytes) + " is too little",
                     "Give it at least " + format_size(MemoryBudget::kLeastCap));
  } else if (bytes > memory_limit()) {
    findings.problem("memory",
                     fmt::format("the cap is {}, and there is only {}", format_size(bytes),
                                 format_size(memory_limit())),
                     "Lower --memory, or the kernel will kill it in mid-frame");
  } else {
    findings.fine("memory",
                  fmt::format("a cap of {}, of which {} is for scenes", format_size(bytes),
                              format_size(MemoryBudget(bytes, threads).scene)));
  }
}

void check_open_files(Findings& findings) {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  const std::string what = fmt::format("up to {} open files", limit.rlim_max);
  if (limit.rlim_max < kLeastOpenFiles) {
    findings.warning(
        "limits", what,
        fmt::format("Allow {} (LimitNOFILE, or ulimit -Hn): each peer takes two", kLeastOpenFiles));
  } else {
    findings.fine("limits", what);
  }
}

void check_disk(const fs::path& folder, Findings& findings) try {
  fs::path there = fs::absolute(folder);
  while (!fs::exists(there)) there = there.parent_path();
  check_file_system(there, findings);
  const double sync = seconds_to_sync(there);
  const uint64_t free = fs::space(there).available;
  const std::string space = fmt::format("{} has {} free", there.string(), format_size(free));
  if (free < kLowLocalDisk) {
    findings.warning("disk", space, "Make room; docs/operations.md says how much");
  } else {
    findings.fine("disk", space);
  }
  const std::string speed = fmt::format("takes {:.1f} ms", 1000 * sync);
  if (sync > kSlowSync) {
    findings.warning("fsync", speed,
                     "Previews wait for it, and etcd may lose its leader: use an SSD");
  } else {
    findings.fine("fsync", speed);
  }
} catch (const std::runtime_error& error) {
  findings.problem("disk", error.what(),
                   "Give the folder to the user that runs the node, and ask as that user");
}

void check_port(const HostPort& address, bool is_running, Findings& findings) try {
  const int error = try_socket(address, bind);
  if (error == 0) return findings.fine("ports", address.text() + " is free");
  if (error == EADDRINUSE && is_running)
    return findings.fine("ports", address.text() + " is in use, and the node is running");
  findings.problem("ports", fmt::format("{}: {}", address.text(), std::strerror(error)),
                   error == EADDRINUSE
                       ? "Choose another, or stop what `ss -ltnp` shows there"
                       : "Listen on one of this machine's addresses, and a port above 1023");
} catch (const BadInput& error) {
  findings.problem("ports", error.what(), "Listen on one of this machine's addresses");
}

void check_peer(const std::string& role, const HostPort& address, Findings& findings) try {
  const int error = try_socket(address, connect);
  if (error == 0)
    return findings.fine("network", fmt::format("reaches the {} at {}", role, address.text()));
  findings.warning(
      "network",
      fmt::format("cannot reach the {} at {}: {}", role, address.text(), std::strerror(error)),
      "The node will keep trying. If that one is running, look for a firewall");
} catch (const BadInput& error) {
  findings.problem("network", error.what(),
                   fmt::format("Correct the {}'s name, or add it to DNS", role));
}

}  // namespace ferry
