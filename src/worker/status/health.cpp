#include "worker/status/health.h"

#include <algorithm>

#include "protocol/link_metrics.h"

namespace ferry {
namespace {

constexpr Duration kPingPatience = 2s;
constexpr size_t kWitnesses = 3;
constexpr uint32_t kMostFailedProbes = 2;
// A shorter wait may be only a long way, or an acknowledgement that was put off.
constexpr Duration kLeastLinkWait = 150ms;

}  // namespace

Health::Health(const WorkerContext& context, const ThreadMeter& meter, const JobStats& stats)
    : context_(context),
      meter_(meter),
      machine_(context.options.machine_of(context.endpoint.transport().address())) {
  lifetime_.every(context.runtime, kWaitSamplePeriod, [this] {
    sample_links();
    review_suspects();
  });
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

bool Health::is_on_another_machine(const Address& peer) const {
  return context_.options.machine_of(peer) != machine_;
}

void Health::sample_links() {
  const ClusterView& cluster = context_.cluster;
  for (const LinkSample& link : context_.endpoint.transport().sample_links()) {
    const WorkerNumber peer = cluster.number_of(link.to);
    if (peer == kNoWorker || !is_on_another_machine(link.to)) continue;
    if (link.bytes == 0) {
      if (link.wait >= LinkTroubles::kLate)
        suspects_.try_emplace(peer, Suspect{cluster.live_workers.at(peer)});
      continue;
    }
    network_bytes_ += link.bytes;
    if (link.wait == Duration{}) continue;
    pb::Congestion& sum = congestion_[peer];
    sum.set_peer(peer);
    sum.set_bytes(sum.bytes() + link.bytes);
    const Duration wait = std::min<Duration>(link.wait, LinkTroubles::kLate);
    if (wait >= kLeastLinkWait) sum.set_wait_ms(sum.wait_ms() + static_cast<uint32_t>(wait / 1ms));
  }
}

void Health::note_broken(const Address& peer) {
  const WorkerNumber broken = context_.cluster.number_of(peer);
  if (broken == kNoWorker || (suspects_.contains(broken) && suspects_.at(broken).pinged_since))
    return;
  suspect(broken);
  call_witnesses();
}

void Health::call_witnesses() {
  const auto& live_workers = context_.cluster.live_workers;
  const uint64_t start = context_.runtime.random() >> 1;
  for (size_t i = 0; i < live_workers.size() && suspects_.size() <= kWitnesses; ++i)
    suspect(std::next(live_workers.begin(), static_cast<int>((start + i) % live_workers.size()))
                ->first);
}

void Health::suspect(WorkerNumber peer) {
  const auto found = context_.cluster.live_workers.find(peer);
  if (found == context_.cluster.live_workers.end() || peer == context_.cluster.number) return;
  Suspect& entry = suspects_.try_emplace(peer, Suspect{found->second}).first->second;
  if (!entry.pinged_since) entry.pinged_since = context_.runtime.now();
}

void Health::review_suspects() {
  std::erase_if(suspects_, [&live_workers = context_.cluster.live_workers](const auto& entry) {
    const auto live = live_workers.find(entry.first);
    return live == live_workers.end() || live->second != entry.second.peer;
  });
  for (auto& [number, suspect] : suspects_) {
    // A first ping is usually answered at once, and then no probe is needed.
    const bool is_doubtful = suspect.is_asked || suspect.has_missed_a_ping || !suspect.pinged_since;
    if (is_doubtful && !suspect.is_probed && is_on_another_machine(suspect.peer.address))
      probe(number, suspect);
    if (suspect.pinged_since && !suspect.is_asked) ping(number, suspect);
  }
}

void Health::ping(WorkerNumber number, Suspect& suspect) {
  suspect.is_asked = true;
  pb::Request request;
  request.mutable_ping()->mutable_padding()->resize(kPaddingBytes);
  context_.endpoint.call(suspect.peer.address, request, context_.cluster.stretched(kPingPatience),
                         [this, number](const pb::Response& response) {
                           const auto found = suspects_.find(number);
                           if (found == suspects_.end()) return;
                           found->second.is_asked = false;
                           found->second.has_missed_a_ping = true;
                           if (!response.error().empty()) return;
                           suspects_.erase(found);
                           reached_[number] = context_.runtime.now();
                         });
}

void Health::probe(WorkerNumber number, Suspect& suspect) {
  suspect.is_probed = true;
  const auto hear = [this, number](bool is_there) {
    const auto found = suspects_.find(number);
    if (found == suspects_.end()) return;
    Suspect& probed = found->second;
    probed.is_probed = false;
    probed.failed_probes = is_there ? 0 : probed.failed_probes + 1;
    if (is_there && !probed.pinged_since) {
      suspects_.erase(found);
    } else if (probed.failed_probes == kMostFailedProbes) {
      note_broken(Address(probed.peer.address));
    } else if (probed.failed_probes == 1) {
      probe(number, probed);
    }
  };
  context_.endpoint.transport().probe(suspect.peer.address, lifetime_.guard(hear));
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
  heartbeat.set_machine(machine_);
  heartbeat.set_network_bytes(network_bytes_);
  for (const auto& [number, suspect] : suspects_) {
    if (suspect.failed_probes >= kMostFailedProbes ||
        now - suspect.pinged_since.value_or(now) > context_.cluster.stretched(kPingPatience))
      heartbeat.add_unreachable(number);
  }
  std::erase_if(reached_, [&](const auto& entry) { return now - entry.second > kPingPatience; });
  for (const auto& entry : reached_) heartbeat.add_reached(entry.first);
  for (const auto& entry : congestion_) *heartbeat.add_congestion() = entry.second;
  congestion_.clear();
}

}  // namespace ferry
