#include "worker/status/health.h"

#include <algorithm>

namespace ferry {
namespace {

constexpr uint64_t kLeastFreeBytes = 8 * kMegabyte;
constexpr Duration kWriteFailureMemory = 8s;
constexpr size_t kTrialBytes = 4 * kKilobyte;
constexpr Duration kPingPeriod = 250ms;
constexpr Duration kPingPatience = 2s;
constexpr size_t kWitnesses = 3;

}  // namespace

Health::Health(WorkerContext& context, Disk& disk, const TileStore& tiles, const ThreadMeter& meter)
    : context_(context), disk_(disk), tiles_(tiles), meter_(meter), space_(disk.space()) {
  lifetime_.every(context.runtime, 1s, [this] { measure_disk(); });
  lifetime_.every(context.runtime, kPingPeriod, [this] { ping_suspects(); });
}

void Health::note_broken(const Address& peer) {
  const auto& live_workers = context_.cluster.live_workers;
  const auto broken =
      std::ranges::find(live_workers, peer, [](const auto& entry) { return entry.second.address; });
  if (broken == live_workers.end() || suspects_.contains(broken->first)) return;
  suspect(broken->first);
  const uint64_t start = context_.runtime.random() >> 1;
  for (size_t i = 0; i < live_workers.size() && suspects_.size() <= kWitnesses; ++i)
    suspect(std::next(live_workers.begin(), static_cast<int>((start + i) % live_workers.size()))
                ->first);
}

void Health::suspect(WorkerNumber peer) {
  const auto found = context_.cluster.live_workers.find(peer);
  if (found != context_.cluster.live_workers.end() && peer != context_.cluster.number)
    suspects_.try_emplace(peer, Suspect{found->second, context_.runtime.now()});
}

void Health::ping_suspects() {
  std::erase_if(suspects_, [&live_workers = context_.cluster.live_workers](const auto& entry) {
    return !live_workers.contains(entry.first) || live_workers.at(entry.first) != entry.second.peer;
  });
  pb::Request request;
  request.mutable_ping();
  for (auto& [number, suspect] : suspects_) {
    if (std::exchange(suspect.is_asked, true)) continue;
    context_.endpoint.call(suspect.peer.address, request, context_.cluster.stretched(kPingPatience),
                           [this, asked = number](const pb::Response& response) {
                             const auto found = suspects_.find(asked);
                             if (found == suspects_.end()) return;
                             found->second.is_asked = false;
                             if (response.error().empty()) suspects_.erase(found);
                           });
  }
}

void Health::describe(pb::Heartbeat& heartbeat) {
  const Instant now = context_.runtime.now();
  const uint64_t failures = context_.blobs.write_failures() + tiles_.write_failures();
  if (std::exchange(write_failures_, failures) != failures) last_write_failure_ = now;
  heartbeat.set_rays_traced(meter_.rays());
  heartbeat.set_busy_microseconds(meter_.busy(now).count());
  heartbeat.set_free_bytes(space_.free_bytes);
  heartbeat.set_volume(space_.volume);
  heartbeat.set_cannot_write(space_.free_bytes < kLeastFreeBytes ||
                             now - last_write_failure_ < kWriteFailureMemory);

  for (const auto& [number, suspect] : suspects_) {
    if (now - suspect.since > context_.cluster.stretched(kPingPatience))
      heartbeat.add_unreachable(number);
  }
}

// A disk that has failed a write is tried with scraps, not with tiles, until it has stopped
// failing.
void Health::measure_disk() {
  if (std::exchange(measuring_, true)) return;
  const bool on_trial = context_.runtime.now() - last_write_failure_ < kWriteFailureMemory;
  context_.runtime.offload(
      Runtime::Pool::kDisk,
      [&disk = disk_, on_trial] {
        if (on_trial) {
          disk.write_at("trial/draft", 0, Bytes(kTrialBytes));
          disk.commit("trial/draft", "trial/synced");
        }
        return disk.space();
      },
      [this, on_trial](const Result<Disk::Space>& result) {
        measuring_ = false;
        space_ = result.value.value_or(space_);
        if (on_trial && !result.value) last_write_failure_ = context_.runtime.now();
      });
}

}  // namespace ferry
