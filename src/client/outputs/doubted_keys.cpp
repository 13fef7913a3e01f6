#include "client/outputs/doubted_keys.h"

#include <algorithm>
#include <thread>

#include "base/system/detached_thread.h"
#include "base/units.h"

namespace ferry {
namespace {

constexpr size_t kMostWatchedKeys = 128;
constexpr uint64_t kMostKeptBytes = 4 * kGigabyte;
// A request that is late by some time is undone within a thirtieth of that.
constexpr int kChecksInAnAge = 30;
constexpr std::chrono::milliseconds kShortestCheckPeriod{250};
constexpr std::chrono::seconds kLongestCheckPeriod{10};

}  // namespace

void DoubtedKeys::doubt(const std::string& key, Clock::duration time) {
  const Clock::time_point now = Clock::now();
  const std::lock_guard lock(mutex_);
  std::erase_if(doubts_, [&](const auto& entry) {
    return !entry.second.is_watched && entry.second.until <= now;
  });
  if (time > Clock::duration{}) doubts_[key].until = std::max(doubts_[key].until, now + time);
}

void DoubtedKeys::keep(const std::string& key, uint64_t bytes, Check check) {
  const std::lock_guard lock(mutex_);
  const auto found = doubts_.find(key);
  if (found == doubts_.end()) return;
  Doubt& doubt = found->second;
  doubt.check = {};
  doubt.bytes = 0;
  size_t watched = 0;
  uint64_t kept = 0;
  for (const auto& entry : doubts_) {
    watched += entry.second.check ? 1 : 0;
    kept += entry.second.bytes;
  }
  if (watched >= kMostWatchedKeys || kept + bytes > kMostKeptBytes) return;
  if (!doubt.is_watched) start_detached_thread([this, key] { watch(key); });
  doubt = {doubt.until, Clock::now(), bytes, std::move(check), true};
}

// The last check begins after the doubt has ended.
void DoubtedKeys::watch(const std::string& key) {
  std::unique_lock lock(mutex_);
  Doubt& doubt = doubts_.at(key);
  for (Clock::time_point checked_at; doubt.check && checked_at < doubt.until;) {
    const Clock::duration age = Clock::now() - doubt.kept_since;
    const Check check = doubt.check;
    lock.unlock();
    std::this_thread::sleep_for(std::clamp<Clock::duration>(
        age / kChecksInAnAge, kShortestCheckPeriod, kLongestCheckPeriod));
    checked_at = Clock::now();
    check();
    lock.lock();
  }
  doubt = {doubt.until};
}

}  // namespace ferry
