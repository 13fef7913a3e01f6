#pragma once

#include <future>
#include <memory>

#include "cli/etcd/member.h"
#include "cli/etcd/member_folder.h"

namespace httplib {
class Server;
}

namespace ferry {

// While a member waits to start etcd, this holds its client port and tells the other members where
// its log ends. Holding the port also shows that no etcd is running as this member.
class Lobby {
 public:
  // Throws Failure if the port stays taken.
  Lobby(const HostPort& listen, LogEnd end);
  ~Lobby();

  // Nothing unless that member is in its lobby.
  static std::optional<LogEnd> ask(const EtcdMember& member);

 private:
  std::unique_ptr<httplib::Server> server_;
  std::future<void> serving_;
};

// Gives a process that was killed a moment ago time to let go. Throws Failure.
void wait_until_free(const HostPort& listen);

}  // namespace ferry
