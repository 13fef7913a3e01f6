#pragma once

#include <openssl/types.h>

#include <chrono>
#include <functional>
#include <memory>
#include <variant>

#include "base/units.h"
#include "net/host_port.h"
#include "net/web/message.h"

namespace ferry {

// An HTTP/1.1 server that expects to be attacked. One thread moves all the bytes, so a slow
// connection holds up nobody. A connection is a stranger until the authorizer has admitted a
// request from it, and no stranger's body is kept. Strangers compete for seats only with each
// other, and clients with clients (connection_limiter.h). Every step has a deadline.
class WebServer {
 public:
  // To be called once at most, from any thread, even after the server is gone. The response is
  // composed on one of the server's helpers. `bytes` is what `compose` holds until then. If large
  // answers are waiting already, a large one is dropped, and the client is told to try again.
  struct Respond {
    using Compose = std::function<WebResponse()>;

    void operator()(Compose compose, uint64_t bytes = 0) const { take(std::move(compose), bytes); }

    std::function<void(Compose, uint64_t)> take;
  };

  struct Admission {
    // Called on a helper. Neither it nor `compose` may throw.
    std::function<void(std::string body, const Respond&)> serve;
    uint64_t max_body_bytes = 0;
    std::string client;  // Who it counts against in the limiter. By default, its address.
  };
  // The authorizer either gives the whole answer, after which the connection is closed, or admits
  // the request. It runs on the server's one thread, so it must be quick.
  using Verdict = std::variant<WebResponse, Admission>;
  using Authorizer = std::function<Verdict(const RequestHead&)>;

  struct Options {
    std::shared_ptr<SSL_CTX> tls;  // See Tls::server_context. Without it, plain HTTP.
    size_t slots = 32;             // For strangers, and as many for clients.
    // For what is on its way in or out, and as much again for the requests being served and the
    // answers that wait to be composed.
    uint64_t bytes = 2 * kMegabyte;
    uint32_t helpers = 1;
    // The time allowed for a handshake and a head. A body gets this, plus a second for each 32 KB.
    std::chrono::milliseconds patience = std::chrono::seconds(10);
  };

  // Throws Failure if it cannot bind. Port zero takes any that is free.
  WebServer(const HostPort& bind_to, Options options, Authorizer authorizer);
  // Drops its connections, whatever they wait for.
  ~WebServer();

  uint16_t port() const;

 private:
  class Connection;
  struct Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace ferry
