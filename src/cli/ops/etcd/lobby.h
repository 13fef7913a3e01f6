#pragma once

#include "cli/ops/etcd/etcd_process.h"
#include "cli/ops/etcd/member_folder.h"
#include "net/web/server.h"

namespace ferry {

// While a member waits to start etcd, or tries a disk that may be old, its lobby holds its client
// port and tells the other members where its log ends. Holding the port also shows that no other
// process is this member.
class Lobby {
 public:
  struct Notice {
    LogEnd end;
    bool on_probation = false;  // Its etcd has been started from a disk that may have lost writes.
    uint64_t cluster = 0;       // The id in its log, if it has one.
    std::string token;          // Of the cluster that it is ready to found, if any.
  };

  // The lobby requires the same client certificate as etcd would. Throws Failure if the port stays
  // taken.
  Lobby(const MemberSettings& settings, Notice notice);

  // Returns nothing unless that member is in its lobby.
  static std::optional<Notice> ask(const EtcdMember& member);

 private:
  std::optional<WebServer> server_;
};

// Waits for a process that was just killed to release the port. Throws Failure.
void wait_until_free(const HostPort& listen);

}  // namespace ferry
