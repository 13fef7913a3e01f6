#pragma once

#include <filesystem>
#include <optional>

#include "cli/doctor/findings.h"
#include "net/host_port.h"

// These check whether this machine suits a node, as far as this user can see from this cgroup. None
// of them disturbs a node that is running.
namespace ferry {

void check_cores(uint32_t threads, Findings& findings);
// An empty `cap` stands for the cgroup's limit.
void check_memory(std::optional<uint64_t> cap, uint32_t threads, Findings& findings);
void check_open_files(Findings& findings);
// The folder need not exist yet.
void check_disk(const std::filesystem::path& folder, Findings& findings);
// If `is_running`, the port may be held by the node itself.
void check_port(const HostPort& address, bool is_running, Findings& findings);
void check_peer(const std::string& role, const HostPort& address, Findings& findings);

}  // namespace ferry
