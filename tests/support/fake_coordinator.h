#pragma once

#include <mutex>
#include <optional>

#include "coordinator/http_server.h"

namespace ferry {

// A real HTTP server on loopback, which answers by a script, one request at a time. If the script
// gives nothing, the request hangs, as it would at a frozen coordinator.
class FakeCoordinator {
 public:
  using Script = std::function<std::optional<pb::ApiResponse>(const pb::ApiRequest&)>;

  explicit FakeCoordinator(Script script)
      : script_(std::move(script)),
        server_("127.0.0.1", 0,
                [this](const pb::ApiRequest& request, const Coordinator::Answer& answer) {
                  const std::lock_guard lock(mutex_);
                  requests_.push_back(request);
                  if (std::optional<pb::ApiResponse> response = script_(request)) answer(*response);
                }) {}

  int port() const { return server_.port(); }
  std::string url() const { return "http://127.0.0.1:" + std::to_string(port()); }

  std::vector<pb::ApiRequest> requests() {
    const std::lock_guard lock(mutex_);
    return requests_;
  }

 private:
  const Script script_;
  std::mutex mutex_;
  std::vector<pb::ApiRequest> requests_;
  HttpServer server_;
};

}  // namespace ferry
