#include "worker/flow/congestion_control.h"

#include "base/x.h"
namespace ferry {
namespace {

// A queue is long if it has more rays than the worker traced in the ThreadMeter's last period, and
// more than this many a thread. It is short below a quarter of that length, and full at twice it.
constexpr uint64_t kLeastLongQueuePerThread = 8192;
// The initial send windows of all senders add up to this many rays for each receiving thread.
constexpr uint64_t kFirstInflowPerThread = 200'000;

}  // namespace

struct __attribute__((packed)) CongestionControl::Probe {
  WorkerNumber sender = kNoWorker;
  uint64_t position = 0;
  uint8_t is_urgent = 0;
  QueueLength queue = QueueLength::kShort;  // Set only in an echo.
};

CongestionControl::CongestionControl(const WorkerContext& context, JobStats& stats,
                                     BatchRouter& router, RayInbox& inbox, const ThreadMeter& meter,
                                     std::function<void(const Run&)> to_own_home)
    : context_(context),
      stats_(stats),
      router_(router),
      inbox_(inbox),
      meter_(meter),
      to_own_home_(std::move(to_own_home)) {}

void CongestionControl::forward(WorkerNumber to, const Run& rays) {
  Windows& windows = windows_[{rays.ticket.job, rays.ticket.pass()}];
  if (to >= windows.size()) windows.resize(to + 1, SendWindow(first_window()));
  const RayRecord::Extent all = RayRecord::measure(rays.records, rays.records.size());
  const SendWindow::Grant grant = windows[to].take(all.rays, context_.runtime.now());
  RayRecord::Extent going = all;
  if (grant.rays < all.rays)
    going = RayRecord::measure(rays.records, all.bytes * grant.rays / all.rays);

  JobCounters& counters = stats_.counters(rays.ticket.job);
  counters.hops += going.rays;
  xs.hops += going.rays; xs.deferred += all.rays - going.rays;
  if (going.rays > 0)
    counters.ray_bytes +=
        router_.add(to, {rays.ticket, RunKind::kRays, rays.records.first(going.bytes)});
  if (grant.probe) {
    send_probe(to, RunKind::kProbe, {rays.ticket.job, rays.ticket.age},
               {context_.cluster.number, *grant.probe, grant.is_urgent});
  }
  if (going.rays < all.rays) return_home(rays.ticket, rays.records.subspan(going.bytes));
}

void CongestionControl::receive(const Run& run, uint64_t free_memory) {
  if (run.kind == RunKind::kRays) return admit(run, free_memory);
  const auto probe = ByteReader(run.records).get<Probe>();
  if (run.kind == RunKind::kProbe) {
    const QueueLength queue = queue_before(run.ticket);
    const bool is_urgent = probe.is_urgent != 0 && queue == QueueLength::kShort;
    return send_probe(probe.sender, RunKind::kEcho, run.ticket,
                      {context_.cluster.number, probe.position, is_urgent, queue});
  }
  const auto windows = windows_.find({run.ticket.job, run.ticket.pass()});
  if (windows != windows_.end() && probe.sender < windows->second.size())
    windows->second[probe.sender].hear_echo(probe.position, probe.queue);
}

void CongestionControl::forget_jobs_if(const std::function<bool(uint32_t job)>& has_ended) {
  std::erase_if(windows_, [&](const auto& entry) { return has_ended(entry.first.first); });
}

void CongestionControl::admit(const Run& rays, uint64_t free_memory) {
  const uint64_t pool = context_.budget.queued_rays();
  // Half of the free memory is kept for this home's own rays, which may be on their way back.
  uint64_t room = min(pool - min(pool, inbox_.memory()), free_memory / 2);
  if (inbox_.rays_before(rays.ticket, context_.cluster.lineup) >= 2 * long_queue()) room = 0;
  const ByteView admitted = RayInbox::fitting(rays.records, room);
  inbox_.add(rays.ticket, admitted, room);
  const ByteView rest = rays.records.subspan(admitted.size());
  if (rest.empty()) return;

  if (router_.is_stalled(rays.ticket.home)) return router_.report_loss();
  stats_.counters(rays.ticket.job).returned_rays += RayRecord::measure(rest, rest.size()).rays;
  return_home(rays.ticket, rest);
}

void CongestionControl::return_home(const Ticket& ticket, ByteView rays) {
  const Run run{ticket, RunKind::kReturned, rays};
  if (ticket.home == context_.cluster.number) return to_own_home_(run);
  stats_.counters(ticket.job).result_bytes += router_.add(ticket.home, run);
}

void CongestionControl::send_probe(WorkerNumber to, RunKind kind, const Ticket& ticket,
                                   const Probe& probe) {
  if (context_.cluster.address_of(to) == nullptr) return;
  router_.add(to, {ticket, kind, bytes_of(std::span(&probe, 1))});
  if (probe.is_urgent != 0) router_.send_at_once(to);
}

uint64_t CongestionControl::long_queue() const {
  return min<uint64_t>(max<uint64_t>(meter_.taken_in_a_period(), KNOB(LQ, kLeastLongQueuePerThread) * context_.options.threads),
             context_.budget.queued_rays() / kTypicalRayBytes / 2 + 1);
}

QueueLength CongestionControl::queue_before(const Ticket& ticket) const {
  const uint64_t rays = inbox_.rays_before(ticket, context_.cluster.lineup);
  if (rays >= long_queue() || inbox_.memory() > context_.budget.queued_rays() / 4 * 3)
    return QueueLength::kLong;
  return rays >= long_queue() / 4 ? QueueLength::kMiddling : QueueLength::kShort;
}

uint64_t CongestionControl::first_window() const {
  const uint64_t inflow = min(context_.budget.rays / kTypicalRayBytes,
                              kFirstInflowPerThread * context_.options.threads);
  return KNOB(FIRSTWIN, 1) * inflow / max<size_t>(context_.cluster.live_workers.size(), 1);
}

}  // namespace ferry
