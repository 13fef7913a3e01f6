#include "worker/status/health.h"

#include <algorithm>

#include "protocol/link_metrics.h"

namespace ferry {
namespace {

constexpr Duration kPingPeriod = 250ms;
constexpr Duration kPingPatience = 2s;
constexpr size_t kWitnesses = 3;

}  // namespace

Health::Health(const WorkerContext& context, const ThreadMeter& meter, const JobStats& stats)
    : context_(context), meter_(meter) {
  lifetime_.every(context.runtime, kPingPeriod, [this] { ping_suspects(); });
  measure(stats);
  lifetime_.every(context.runtime, 1s, [this, &stats] { measure(stats); });
}

void Health::measure(const JobStats& stats) {
  const Runtime::Usage usage = context_.runtime.usage();
  const Duration elapsed = context_.runtime.now() - measured_at_;
  const double busy_cores = (usage.cpu_seconds - metrics_.cpu_seconds()) / seconds(elapsed);
  measured_at_ += elapsed;
  metrics_ = stats.totals();
  *metrics_.mutable_links() = link_metrics(context_.endpoint.transport());
  metrics_.set_resident_bytes(usage.resident_bytes);
  metrics_.set_cpu_seconds(usage.cpu_seconds);
  metrics_.set_busy_cores(busy_cores);
}

void Health::note_broken(const Address& peer) {
  const auto& live_workers = context_.cluster.live_workers;
  const WorkerNumber broken = context_.cluster.number_of(peer);
  if (broken == kNoWorker || suspects_.contains(broken)) return;
  suspect(broken);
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
  if (suspects_.empty()) return;
  pb::Request request;
  request.mutable_ping()->mutable_padding()->resize(kPaddingBytes);
  for (auto& [number, suspect] : suspects_) {
    if (suspect.is_asked) continue;
    suspect.is_asked = true;
    context_.endpoint.call(suspect.peer.address, request, context_.cluster.stretched(kPingPatience),
                           [this, asked = number](const pb::Response& response) {
                             const auto found = suspects_.find(asked);
                             if (found == suspects_.end()) return;
                             found->second.is_asked = false;
                             if (response.error().empty()) suspects_.erase(found);
                           });
  }
}

pb::Response Health::echo(const pb::Ping& ping) {
  pb::Response response;
  response.set_data(ping.padding().substr(0, kPaddingBytes));
  return response;
}

void Health::describe(pb::Heartbeat& heartbeat) {
  const Instant now = context_.runtime.now();
  *heartbeat.mutable_metrics() = metrics_;
  heartbeat.set_unix_seconds(context_.runtime.unix_seconds());
  heartbeat.set_rays_traced(meter_.rays());
  heartbeat.set_busy_microseconds(meter_.busy(now).count());
  heartbeat.set_cpu_microseconds(static_cast<uint64_t>(context_.runtime.usage().cpu_seconds * 1e6));
  for (const auto& [number, suspect] : suspects_) {
    if (now - suspect.since > context_.cluster.stretched(kPingPatience))
      heartbeat.add_unreachable(number);
  }
}

}  // namespace ferry
