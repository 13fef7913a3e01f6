#pragma once

#include "live/session.h"
#include "net/crypto.h"
#include "net/web/server.h"

namespace ferry {

// Serves a session's page and its requests (docs/live.md), on loopback only.
//
// The session acts with its artist's token and writes their files, so every request must have a
// secret that only the printed URL has. That keeps out other users of the machine, and other sites'
// pages, which are also refused by their Origin and Host headers.
class LiveServer {
 public:
  // Port zero takes any that is free. Throws Failure if it cannot bind.
  LiveServer(Session& session, uint16_t port);
  ~LiveServer();

  // The secret is in the fragment, which a browser sends to nobody.
  std::string url() const;
  // Answers the long polls that have waited too long. Call it at least once a second.
  void release_old_waiters();

 private:
  using Clock = std::chrono::steady_clock;

  struct Waiter {
    WebServer::Respond respond;
    Clock::time_point since;
  };

  WebServer::Verdict judge(const RequestHead& head);
  void serve(const std::string& route, const std::string& body, const WebServer::Respond& respond);
  void send_detached_final(const WebServer::Respond& respond);
  void await_news(uint64_t version, const WebServer::Respond& respond);
  void send_state(const WebServer::Respond& respond);
  void release_waiters(Clock::time_point since);

  Session& session_;
  const Bits256 secret_ = draw_secret();
  std::mutex mutex_;
  std::deque<Waiter> waiters_;  // The oldest first.
  WebServer server_;            // Last, because its threads use the rest.
};

}  // namespace ferry
