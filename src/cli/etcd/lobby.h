#pragma once

#include <future>
#include <memory>

#include "cli/etcd/member.h"
#include "cli/etcd/member_folder.h"

namespace httplib {
class Server;
}

namespace ferry {

// While a member waits to start etcd, or tries a disk that may be old, this holds its client port
// and tells the other members so. Holding the port also shows that no other process is this member.
class Lobby {
 public:
  struct Notice {
    LogEnd end;
    bool on_probation = false;  // Its etcd has been started, and may have forgotten.
  };

  // Throws Failure if the port stays taken.
  Lobby(const HostPort& listen, Notice notice);
  ~Lobby();

  // Nothing unless that member is in its lobby.
  static std::optional<Notice> ask(const EtcdMember& member);

 private:
  std::unique_ptr<httplib::Server> server_;
  std::future<void> serving_;
};

// Gives a process that was killed a moment ago time to let go. Throws Failure.
void wait_until_free(const HostPort& listen);

}  // namespace ferry
