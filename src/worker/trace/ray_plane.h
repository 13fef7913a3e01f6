#pragma once

#include "worker/flow/congestion_control.h"
#include "worker/replicas/replicators.h"
#include "worker/status/job_stats.h"
#include "worker/status/thread_meter.h"
#include "worker/textures/page_fetcher.h"
#include "worker/tiles/home.h"
#include "worker/trace/tracer_pool.h"
#include "worker/trace/turn_size.h"

namespace ferry {

// The worker's data plane. It takes rays from peers and from this worker's home, runs them through
// the compute threads in turns, and sends on what comes out.
//
// Its memory is bounded whatever the peers send, and it never stops reading, so rays that travel in
// cycles among workers cannot deadlock. It stops tracing while too much waits to be sent, and stops
// a job while too much of it is parked. All backpressure therefore ends in the inbox, which
// CongestionControl keeps short.
class RayPlane {
 public:
  RayPlane(const WorkerContext& context, JobStats& stats, JobLoader& loader, PageCache& page_cache,
           BatchRouter& router, RayInbox& inbox, Home& home, Replicators& replicators);

  void receive(const Run& run);
  void serve(const pb::RollCall& call, Endpoint::Respond respond) {
    roll_calls_.serve(call, std::move(respond));
  }
  // Stops the turns of jobs that have ended, frees what it holds for them, and looks for work.
  void review();
  // Looks for work soon. Call it when there may be something new to trace.
  void wake();
  // Reports whatever keeps the job's rays from being traced here.
  void describe(uint32_t job, pb::JobReport& report) const;

  PageFetcher& pages() { return pages_; }
  const ThreadMeter& meter() const { return meter_; }
  const WaitSeconds& waits() { return meter_.waits(context_.runtime.now()); }
  uint64_t queued_bytes() const { return inbox_.memory() + home_.deferred_bytes(); }

 private:
  struct Loss {
    Instant at;
    std::string why;
  };

  void note_loss(uint32_t job, const std::string& why);
  void send_to_home(const Run& run);
  void pump_after(Duration delay);
  void pump();
  bool is_in_a_hurry() const;
  Wait cause_of_waiting() const;
  bool has_room_to_park() const;
  uint64_t memory_of_a_turn() const;
  uint64_t room_to_park(uint32_t job) const;
  std::vector<uint32_t> jobs_that_may_park();
  bool start_turn();
  size_t paths_in_a_turn() const;
  size_t rays_in_a_turn(uint32_t job, std::span<const uint32_t> lineup) const;
  bool has_a_full_turn(std::span<const uint32_t> lineup) const;
  bool may_start_short_turn();
  void trace(const LoadedJob& job, std::vector<Bundle> bundles,
             const std::shared_ptr<PageFetcher::Ready>& parked);
  void finish_turn(const LoadedJob& job, const Routes& routes, TraceOutput output, Duration length);
  void drop_strays();
  void for_each_held(const RollCallAnswers::Visit& visit) const;

  const WorkerContext& context_;
  JobStats& stats_;
  JobLoader& loader_;
  BatchRouter& router_;
  RayInbox& inbox_;
  Home& home_;
  Replicators& replicators_;
  PageFetcher pages_;

  TracerPool tracers_;
  ThreadMeter meter_;
  CongestionControl congestion_;
  TurnSize turn_size_{context_.budget.tracers / context_.options.threads};
  std::vector<std::shared_ptr<const std::vector<Bundle>>> turns_;  // Those that are under way.
  RollCallAnswers roll_calls_{context_.runtime, std::bind_front(&RayPlane::for_each_held, this)};
  std::optional<uint32_t> last_job_;  // Whose turn ended last.
  Duration busy_noted_{};
  uint32_t urgent_turns_ = 0;  // How many of the turns under way are of urgent jobs.
  CoalescingTimer pump_now_;
  CoalescingTimer pump_later_;
  Instant next_short_turn_;
  Instant last_preview_turn_;
  std::set<uint32_t> stray_jobs_;    // Jobs that had rays here but no plan at the last look.
  std::map<uint32_t, Loss> losses_;  // The last of each job.
  bool was_tracing_ = false;         // At the last review.
  Lifetime lifetime_;
};

}  // namespace ferry
