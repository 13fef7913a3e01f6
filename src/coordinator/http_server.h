#pragma once

#include <functional>
#include <memory>
#include <string>

#include "coordinator/coordinator.h"

namespace ferry {

// Serves the API of docs/api.md on threads of its own, from construction to destruction.
class HttpServer {
 public:
  // Called from many threads. It may answer from any, even after the server is gone, or never.
  using Handler = std::function<void(pb::ApiRequest, Coordinator::Answer)>;

  // Throws Failure if it cannot bind. Port zero takes any that is free.
  HttpServer(const std::string& host, int port, Handler handle);
  // Requests that still await their answer are told UNAVAILABLE.
  ~HttpServer();

  int port() const;

 private:
  class Service;
  std::unique_ptr<Service> service_;
};

}  // namespace ferry
