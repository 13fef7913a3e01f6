#pragma once

#include <chrono>
#include <functional>
#include <future>
#include <map>
#include <mutex>
#include <optional>
#include <set>
#include <string>
#include <vector>

namespace ferry {

// Chooses the coordinator that carries each request for bulk data: the one that has the fewest of
// this client's in flight, and among equals a standby. A standby is used only after it has answered
// a probe, which runs in the background, so a frozen one holds up nothing. Safe on any thread.
class GatewayPicker {
 public:
  // Whether the coordinator at that URL answers. It must return soon.
  using Probe = std::function<bool(const std::string& url)>;

  GatewayPicker(const std::vector<std::string>& urls, Probe probe);

  // Starts now the probes that `acquire` would.
  void probe_all();
  // `leader` is always a candidate, and need not be one of the URLs. Follow it with `release`.
  std::string acquire(const std::string& leader);
  void release(const std::string& url, bool failed);
  // For a request that those in `tried` could not take to its worker. Returns nothing if no other
  // is left.
  std::optional<std::string> acquire_another(const std::string& leader,
                                             const std::set<std::string>& tried);
  // Another has reached a worker that this one could not, so for a while this one comes last.
  void shun(const std::string& url);

 private:
  using Clock = std::chrono::steady_clock;

  struct Candidate {
    bool is_sound = false;
    size_t in_flight = 0;
    Clock::time_point next_probe;
    Clock::time_point shunned_until;
    std::future<bool> probe;
  };

  void review(const std::string& url, Candidate& candidate);

  const Probe probe_;
  std::mutex mutex_;
  std::map<std::string, Candidate> candidates_;
};

}  // namespace ferry
