#pragma once

#include <memory>
#include <optional>

#include "net/host_port.h"
#include "net/tls.h"

namespace ferry {

// Stands in front of a server that does not keep strangers out by itself.
//
// With TLS, a connection reaches the server only once it has shown a certificate from the farm's
// authority. Until then it has one of a few seats, for a few seconds (connection_limiter.h).
// Without, it is cut at an Origin header, which a browser adds to whatever a page may change
// something with: a POST, or a WebSocket.
//
// The relay has a thread of its own, and the process must ignore SIGPIPE.
class GuardingRelay {
 public:
  // `server` is a numeric address. Throws Failure if it cannot bind.
  GuardingRelay(const HostPort& bind_to, const HostPort& server, const std::optional<Tls>& tls);
  ~GuardingRelay();

 private:
  class Connection;
  struct Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace ferry
