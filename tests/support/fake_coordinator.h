#pragma once

#include <csignal>
#include <mutex>
#include <optional>

#include "coordinator/http/http_server.h"

namespace ferry {

// A real HTTP server on loopback, which answers by a script, one request at a time. If the script
// gives nothing, the request hangs, as it would at a frozen coordinator.
class FakeCoordinator {
 public:
  using Script = std::function<std::optional<pb::ApiResponse>(const pb::ApiRequest&)>;

  explicit FakeCoordinator(Script script, const std::optional<HttpServer::Security>& security = {})
      : script_(std::move(script)),
        scheme_(security ? "https" : "http"),
        server_({"127.0.0.1", 0}, security,
                [this](const pb::ApiRequest& request, const Reply::Answer& answer) {
                  const std::lock_guard lock(mutex_);
                  requests_.push_back(request);
                  if (std::optional<pb::ApiResponse> response = script_(request)) answer(*response);
                }) {
    std::signal(SIGPIPE, SIG_IGN);  // For its clients, as in the program.
  }

  int port() const { return server_.port(); }
  std::string url() const { return scheme_ + "://127.0.0.1:" + std::to_string(port()); }

  std::vector<pb::ApiRequest> requests() {
    const std::lock_guard lock(mutex_);
    return requests_;
  }

 private:
  const Script script_;
  const std::string scheme_;
  std::mutex mutex_;
  std::vector<pb::ApiRequest> requests_;
  HttpServer server_;
};

}  // namespace ferry
