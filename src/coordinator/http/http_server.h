#pragma once

#include "coordinator/coordinator.h"
#include "coordinator/http/token_cache.h"
#include "net/tls.h"
#include "net/web/server.h"

namespace ferry {

struct Route;

// Serves the API of docs/api.md on threads of its own, from construction to destruction. Whether a
// request may be made is settled from its head, before any of its body is read. But one whose token
// is known to be revoked once the body has come is refused then.
class HttpServer {
 public:
  // Called from many threads. It may answer from any, even after the server is gone, or never.
  using Handler = std::function<void(pb::ApiRequest, Reply::Answer)>;

  struct Security {
    Tls tls;
    std::shared_ptr<TokenCache> tokens;
    // Why the tokens may lack a revocation that this request must wait for, or an empty string.
    std::function<std::string(const pb::ApiRequest&)> doubt = [](const auto&) {
      return std::string();
    };
  };

  // Without security it serves anyone who addresses it as loopback. Throws Failure if it cannot
  // bind. Port zero takes any that is free.
  HttpServer(const HostPort& bind_to, const std::optional<Security>& security, Handler handle);

  int port() const { return server_.port(); }

 private:
  WebServer::Verdict judge(const RequestHead& head) const;
  WebServer::Admission admit(const Route& route, const RequestHead& head,
                             const std::optional<pb::Caller>& caller) const;

  const Handler handle_;
  const std::shared_ptr<TokenCache> tokens_;
  const decltype(Security::doubt) doubt_;
  WebServer server_;
};

}  // namespace ferry
