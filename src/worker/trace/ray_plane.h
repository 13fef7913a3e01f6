#pragma once

#include "worker/flow/congestion_control.h"
#include "worker/replicas/replicators.h"
#include "worker/status/job_stats.h"
#include "worker/status/thread_meter.h"
#include "worker/textures/page_fetcher.h"
#include "worker/tiles/home.h"
#include "worker/trace/tracer.h"

namespace ferry {

// Moves rays through a worker: from peers and its own home, through the compute threads, and out.
//
// Its memory is bounded whatever the peers send, and it never refuses a message, so the cycles in
// the ray graph cannot deadlock. Tracing stops while too much waits to leave or is parked, so that
// all pressure ends up in the inbox. CongestionControl keeps that short.
class RayPlane {
 public:
  RayPlane(const WorkerContext& context, JobStats& stats, JobLoader& loader, PageCache& page_cache,
           BatchRouter& router, RayInbox& inbox, Home& home, Replicators& replicators);

  void receive(const Run& run);
  // Lets go of what it holds for jobs that have ended, and looks for work.
  void review();
  // There may be something new to trace.
  void wake();

  const ThreadMeter& meter() const { return meter_; }
  const WaitSeconds& waits() { return meter_.waits(context_.runtime.now()); }
  uint64_t queued_bytes() const { return inbox_.memory() + home_.deferred_bytes(); }

 private:
  void send_to_home(const Run& run);
  void pump_after(Duration delay);
  void pump();
  bool is_in_a_hurry() const;
  Wait cause_of_waiting() const;
  bool has_room_to_park() const;
  bool start_turn();
  bool may_start_short_turn();
  std::shared_ptr<Tracer> take_tracer(const LoadedJob& job);
  void trace(const LoadedJob& job, std::vector<Bundle> bundles,
             const std::shared_ptr<PageFetcher::Ready>& parked);
  void finish_turn(const LoadedJob& job, const Routes& routes, TraceOutput output, Duration length);
  void drop_strays();

  const WorkerContext& context_;
  JobStats& stats_;
  JobLoader& loader_;
  BatchRouter& router_;
  RayInbox& inbox_;
  Home& home_;
  Replicators& replicators_;
  PageFetcher pages_;

  std::vector<std::shared_ptr<Tracer>> spare_tracers_;
  ThreadMeter meter_;
  CongestionControl congestion_;
  Duration busy_noted_{};
  uint32_t urgent_turns_ = 0;  // Of those under way.
  CoalescingTimer pump_now_;
  CoalescingTimer pump_later_;
  Instant next_short_turn_;
  Instant last_preview_turn_;
  std::set<uint32_t> stray_jobs_;  // Had rays here, and were not in the plan, at the last look.
  Lifetime lifetime_;
};

}  // namespace ferry
