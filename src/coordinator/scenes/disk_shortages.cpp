#include "coordinator/scenes/disk_shortages.h"

#include "coordinator/common/refusals.h"

namespace ferry {
namespace {

// A heartbeat takes some time to arrive, which makes its figure seem newer than it is.
constexpr Duration kMargin = 1s;
constexpr Duration kLongestWait = 15s;
constexpr Duration kMemory = 30s;

}  // namespace

void DiskShortages::confirm(const std::string& subject) {
  const Instant now = runtime_.now();
  std::erase_if(first_seen_, [&](const auto& entry) { return now - entry.second > kMemory; });
  const Instant since = first_seen_.try_emplace(subject, now).first->second;
  const auto is_stale = [&](WorkerNumber worker) {
    return membership_[worker].disk_measured_at < since + kMargin;
  };
  if (now - since < kLongestWait && std::ranges::any_of(membership_.writable(), is_stale))
    throw NotYetKnown("the disks are being measured again");
  first_seen_.erase(subject);
}

}  // namespace ferry
