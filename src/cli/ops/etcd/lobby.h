#pragma once

#include "cli/ops/etcd/etcd_process.h"
#include "cli/ops/etcd/member_folder.h"
#include "net/web/server.h"

namespace ferry {

// While a member waits to start etcd, or tries a disk that may be old, this holds its client port
// and tells the other members so. Holding the port also shows that no other process is this member.
class Lobby {
 public:
  struct Notice {
    LogEnd end;
    bool on_probation = false;  // Its etcd has been started, and may have forgotten.
  };

  // It asks for the same certificate as etcd would. Throws Failure if the port stays taken.
  Lobby(const MemberSettings& settings, Notice notice);

  // Nothing unless that member is in its lobby.
  static std::optional<Notice> ask(const EtcdMember& member);

 private:
  std::optional<WebServer> server_;
};

// Gives a process that was killed a moment ago time to let go. Throws Failure.
void wait_until_free(const HostPort& listen);

}  // namespace ferry
