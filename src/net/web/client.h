#pragma once

#include <atomic>
#include <chrono>
#include <memory>
#include <optional>

#include "net/host_port.h"
#include "net/tls.h"
#include "net/web/message.h"

namespace ferry {

// A farm has TLS at every URL or at none, so the scheme follows from whether there is a Tls.
std::string url_of(const HostPort& address, const std::optional<Tls>& tls);
// Throws BadInput unless the URL is "SCHEME://HOST:PORT", with that scheme.
HostPort address_in(std::string_view url, const std::optional<Tls>& tls);

// A blocking HTTP/1.1 client for one server, which parses responses with Boost.Beast. It connects
// at its first request, keeps the connection alive, and reconnects if the server has closed it
// meanwhile. It never repeats a request, and sends nothing to a server that `tls` does not trust.
class WebClient {
 public:
  struct Timeouts {
    std::chrono::microseconds connect;  // For the connection, and each step of its handshake.
    std::chrono::microseconds silence;  // For any progress in sending or receiving.
  };

  WebClient(HostPort address, std::optional<Tls> tls);
  ~WebClient();

  // Returns the response's status and body. Throws Failure, with the reason, if none comes.
  WebResponse send(const WebRequest& request, Timeouts timeouts);
  // Makes the `send` under way, and every later one, fail. Another thread may call this.
  void abort() { is_aborted_ = true; }

 private:
  class Connection;

  const HostPort address_;
  const std::optional<Tls> tls_;
  std::unique_ptr<Connection> idle_;
  std::atomic<bool> is_aborted_ = false;
};

}  // namespace ferry
