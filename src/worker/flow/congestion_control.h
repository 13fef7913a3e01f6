#pragma once

#include "worker/flow/batch_router.h"
#include "worker/flow/send_window.h"
#include "worker/inbox/ray_inbox.h"
#include "worker/status/job_stats.h"
#include "worker/status/thread_meter.h"

namespace ferry {

// Applies backpressure to rays. It decides which rays may leave for a peer, and which may join this
// worker's inbox. Any other ray is returned to its home, so one overloaded worker delays no ray
// that is bound for another. Work is lost only if the way to that home is stalled, or the home has
// no room for the ray (worker/tiles/home.h). Its pixel is then traced again.
//
// A ray's queue counts only the rays that would be traced before it, and each pass of each job has
// its own send windows. So less urgent work delays neither a draft nor a first preview.
class CongestionControl {
 public:
  // `to_own_home` takes returned rays whose home is this worker.
  CongestionControl(const WorkerContext& context, JobStats& stats, BatchRouter& router,
                    RayInbox& inbox, const ThreadMeter& meter,
                    std::function<void(const Run&)> to_own_home);

  void forward(WorkerNumber to, const Run& rays);
  // Takes a run of kRays, kProbe or kEcho. Its rays may use up to `free_memory`. Throws BadInput.
  void receive(const Run& run, uint64_t free_memory);
  void forget_jobs_if(const std::function<bool(uint32_t job)>& has_ended);

 private:
  struct Probe;
  using Windows = std::vector<SendWindow>;  // By peer.

  void admit(const Run& rays, uint64_t free_memory);
  void return_home(const Ticket& ticket, ByteView rays);
  void send_probe(WorkerNumber to, RunKind kind, const Ticket& ticket, const Probe& probe);
  uint64_t long_queue() const;
  QueueLength queue_before(const Ticket& ticket) const;
  uint64_t first_window() const;

  const WorkerContext& context_;
  JobStats& stats_;
  BatchRouter& router_;
  RayInbox& inbox_;
  const ThreadMeter& meter_;
  std::function<void(const Run&)> to_own_home_;
  std::map<std::pair<uint32_t, uint32_t>, Windows> windows_;  // By job and pass.
};

}  // namespace ferry
