#include "client/gateway_picker.h"

namespace ferry {
namespace {

using namespace std::chrono_literals;

constexpr auto kProbePeriod = 5s;
constexpr auto kShunning = 2min;

}  // namespace

GatewayPicker::GatewayPicker(const std::vector<std::string>& urls, Probe probe)
    : probe_(std::move(probe)) {
  for (const std::string& url : urls) candidates_.try_emplace(url);
}

void GatewayPicker::probe_all() {
  const std::lock_guard lock(mutex_);
  for (auto& [url, candidate] : candidates_) review(url, candidate);
}

std::string GatewayPicker::acquire(const std::string& leader) {
  return acquire_another(leader, {}).value();
}

std::optional<std::string> GatewayPicker::acquire_another(const std::string& leader,
                                                          const std::set<std::string>& tried) {
  const std::lock_guard lock(mutex_);
  candidates_.try_emplace(leader);
  const auto rank = [&, now = Clock::now()](const std::string& url) {
    const Candidate& candidate = candidates_.at(url);
    return std::tuple(now < candidate.shunned_until, candidate.in_flight, url == leader);
  };
  std::optional<std::string> best;
  for (auto& [url, candidate] : candidates_) {
    if (url != leader) review(url, candidate);
    if (tried.contains(url) || (url != leader && !candidate.is_sound)) continue;
    if (!best || rank(url) <= rank(*best)) best = url;
  }
  if (best) ++candidates_.at(*best).in_flight;
  return best;
}

void GatewayPicker::shun(const std::string& url) {
  const std::lock_guard lock(mutex_);
  candidates_.at(url).shunned_until = Clock::now() + kShunning;
}

void GatewayPicker::release(const std::string& url, bool failed) {
  const std::lock_guard lock(mutex_);
  Candidate& candidate = candidates_.at(url);
  --candidate.in_flight;
  if (!failed) return;
  candidate.is_sound = false;
  candidate.next_probe = Clock::now() + kProbePeriod;
}

void GatewayPicker::review(const std::string& url, Candidate& candidate) {
  if (candidate.probe.valid()) {
    if (candidate.probe.wait_for(0s) == std::future_status::ready)
      candidate.is_sound = candidate.probe.get();
  } else if (!candidate.is_sound && Clock::now() >= candidate.next_probe) {
    candidate.next_probe = Clock::now() + kProbePeriod;
    candidate.probe = std::async(std::launch::async, probe_, url);
  }
}

}  // namespace ferry
