#pragma once

#include <memory>

#include "net/host_port.h"
#include "net/tls.h"

namespace ferry {

// Stands in front of a TLS server that sets no limit on strangers. A connection reaches the server
// only once it has shown a certificate from the farm's authority. Until then it has one of a few
// seats, for a few seconds (connection_limiter.h). The relay has a thread of its own, and the
// process must ignore SIGPIPE.
class CertifiedRelay {
 public:
  // `server` is a numeric address. Throws Failure if it cannot bind.
  CertifiedRelay(const HostPort& bind_to, const HostPort& server, const Tls& tls);
  ~CertifiedRelay();

 private:
  class Connection;
  struct Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace ferry
