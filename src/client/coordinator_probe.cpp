#include "client/coordinator_probe.h"

#include <utility>

namespace ferry {
namespace {

using namespace std::chrono_literals;

constexpr auto kFreshTime = 300ms;
constexpr int kTimesTheSlowest = 3;

}  // namespace

CoordinatorProbe::Presence CoordinatorProbe::check(std::chrono::milliseconds timeout) {
  std::shared_future<Presence> ended;
  std::unique_lock lock(mutex_);
  if (Clock::now() >= fresh_until_) {
    started_ = Clock::now();
    fresh_until_ = Clock::time_point::max();
    ended = std::exchange(latest_, std::async(std::launch::async, [this] { return ask_now(); }));
  }
  const std::shared_future<Presence> probe = latest_;
  const Clock::time_point deadline = started_ + timeout + kTimesTheSlowest * slowest_lately_;
  lock.unlock();
  return probe.wait_until(deadline) == std::future_status::ready ? probe.get() : Presence::kSilent;
}

CoordinatorProbe::Presence CoordinatorProbe::ask_now() {
  const Presence presence = ask_(*connection_);
  const std::lock_guard lock(mutex_);
  fresh_until_ = Clock::now();
  if (presence == Presence::kSilent) return presence;
  slowest_lately_ = std::max(Clock::now() - started_, slowest_lately_ * 3 / 4);
  fresh_until_ += kFreshTime;
  return presence;
}

}  // namespace ferry
