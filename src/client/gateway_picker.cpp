#include "client/gateway_picker.h"

namespace ferry {
namespace {

using namespace std::chrono_literals;

constexpr auto kProbePeriod = 5s;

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
  const std::lock_guard lock(mutex_);
  auto* best = &*candidates_.try_emplace(leader).first;
  for (auto& entry : candidates_) {
    if (entry.first == leader) continue;
    review(entry.first, entry.second);
    if (entry.second.is_sound && entry.second.in_flight <= best->second.in_flight) best = &entry;
  }
  ++best->second.in_flight;
  return best->first;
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
