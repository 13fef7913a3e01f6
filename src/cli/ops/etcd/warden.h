#pragma once

#include "base/system/child_process.h"
#include "cli/ops/etcd/etcd_process.h"
#include "runtime/log.h"

namespace ferry {

// A process that runs beside a member's etcd, and does three things that etcd does not. It keeps
// the member's watermark. It compares the store with the other two, and ends an etcd that they
// outvote, so that the gate replaces it. With secrets, it holds the member's ports, and relays only
// those who show the farm's certificate. Without, it holds the client port, and keeps web pages
// out. When either process ends, so does the other.
class Warden {
 public:
  // Follows the member's own command, with the addresses at which etcd listens.
  static constexpr const char* kOption = "--as-warden";

  // Starts the warden of this process, which must then become an etcd with these settings. Throws
  // Failure.
  explicit Warden(const MemberSettings& etcd);

 private:
  std::optional<ChildProcess> process_;
  std::optional<File> tether_;  // Closed first, or the warden's end would be this process's too.
};

[[noreturn]] void run_warden(const MemberSettings& settings, const HostPort& etcds_peer_port,
                             const HostPort& etcds_client_port, Log& log);

}  // namespace ferry
