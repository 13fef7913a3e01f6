#pragma once

#include <chrono>
#include <functional>
#include <future>
#include <memory>
#include <mutex>

#include "net/web/client.h"

namespace ferry {

// Finds out whether one coordinator is there, for all of a client's threads at once, so that a busy
// coordinator gets one probe at a time on one connection. A probe outlasts those who wait for it.
// An answer that comes late thus shows that the coordinator is slow and not frozen, and earns it
// more time. It is safe to share between threads.
class CoordinatorProbe {
 public:
  enum class Presence { kSilent, kStandsBy, kLeads };
  // Asks once, and gives up by itself within some seconds.
  using Ask = std::function<Presence(WebClient&)>;

  CoordinatorProbe(std::unique_ptr<WebClient> connection, Ask ask)
      : connection_(std::move(connection)), ask_(std::move(ask)) {}
  ~CoordinatorProbe() { connection_->abort(); }

  // `timeout` is for a coordinator that has been prompt.
  Presence check(std::chrono::milliseconds timeout);

 private:
  using Clock = std::chrono::steady_clock;

  Presence ask_now();

  const std::unique_ptr<WebClient> connection_;
  const Ask ask_;
  std::mutex mutex_;
  Clock::time_point started_;
  Clock::time_point fresh_until_;
  Clock::duration slowest_lately_{};
  std::shared_future<Presence> latest_;  // Last, because it waits for a probe that uses the rest.
};

}  // namespace ferry
