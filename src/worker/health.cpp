#include "worker/health.h"

namespace ferry {
namespace {

constexpr uint64_t kLeastFreeBytes = 8 * kMegabyte;
constexpr Duration kWriteFailureMemory = 15s;
// Failures closer together than this are one outage. It must outlast a connection's timeout and an
// attempt's deadline together, since nothing may be sent to the peer in between.
constexpr Duration kOutageGap = 15s;
// An outage is reported once it has lasted this long, and for this long after its last failure.
constexpr Duration kOutageNotice = 2s;

}  // namespace

Health::Health(WorkerContext& context, const Disk& disk, const TileStore& tiles, const Pace& pace)
    : context_(context), disk_(disk), tiles_(tiles), pace_(pace), space_(disk.space()) {
  lifetime_.every(context.runtime, 1s, [this] { measure_disk(); });
}

void Health::note_broken(const Address& peer) {
  const Instant now = context_.runtime.now();
  Outage& outage = outages_[peer];
  if (now - outage.last > kOutageGap) outage.first = now;
  outage.last = now;
}

void Health::describe(pb::Heartbeat& heartbeat) {
  const Instant now = context_.runtime.now();
  const uint64_t failures = context_.blobs.write_failures() + tiles_.write_failures();
  if (std::exchange(write_failures_, failures) != failures) last_write_failure_ = now;
  heartbeat.set_rays_traced(pace_.rays());
  heartbeat.set_busy_microseconds(pace_.busy().count());
  heartbeat.set_free_bytes(space_.free_bytes);
  heartbeat.set_volume(space_.volume);
  heartbeat.set_cannot_write(space_.free_bytes < kLeastFreeBytes ||
                             now - last_write_failure_ < kWriteFailureMemory);

  std::erase_if(outages_, [&](const auto& entry) { return now - entry.second.last > kOutageGap; });
  if (outages_.empty()) return;
  for (const auto& [number, peer] : context_.standing.crew) {
    const auto outage = outages_.find(peer.address);
    if (outage != outages_.end() && outage->second.last - outage->second.first >= kOutageNotice &&
        now - outage->second.last < kOutageNotice) {
      heartbeat.add_unreachable(number);
    }
  }
}

void Health::measure_disk() {
  context_.runtime.offload(
      Runtime::Pool::kDisk, [&disk = disk_] { return disk.space(); },
      [this](const Result<Disk::Space>& result) { space_ = result.value.value_or(space_); });
}

}  // namespace ferry
