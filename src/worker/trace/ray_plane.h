#pragma once

#include "worker/flow/backpressure.h"
#include "worker/flow/batch_router.h"
#include "worker/replicas/replicators.h"
#include "worker/textures/page_fetcher.h"
#include "worker/tiles/home.h"
#include "worker/trace/bundle_tracer.h"
#include "worker/trace/thread_meter.h"

namespace ferry {

// Moves rays through a worker: from peers and its own home, through the compute threads, and out.
//
// Its memory is bounded whatever the peers send. Tracing stops while too much waits to leave or is
// parked, so that all pressure ends up in the inbox. An inbox that is long, in bytes or in time,
// tells homes to shrink their windows; a full one sheds its youngest attempts. It never refuses a
// message, so the cycles in the ray graph cannot deadlock, and it sheds the oldest attempt last, so
// that one finishes.
class RayPlane {
 public:
  RayPlane(WorkerContext& context, JobLoader& loader, FilmKeeper& keeper, BatchRouter& router);

  void receive(const Run& run);
  // The plan or the job loader has changed.
  void review();
  // A state has come that a traced unit may have been waiting for, or the disk has caught up.
  void on_film_change();
  // Some worker that was up is not, or has restarted.
  void on_worker_lost();

  Replicators& replicators() { return replicators_; }
  Home& home() { return home_; }
  const ThreadMeter& meter() const { return meter_; }
  const WaitSeconds& waits() { return meter_.waits(context_.runtime.now()); }
  uint64_t queued_bytes() const { return inbox_.memory(); }

 private:
  void deliver(const Run& run);
  void send(WorkerNumber to, const Run& run);
  void relieve_inbox(const Ticket& arrived);
  void wake();
  void pump_after(Duration delay);
  void pump();
  Duration slack() const;
  Wait cause_of_waiting() const;
  bool has_room_to_park() const;
  bool start_turn();
  bool may_start_short_turn();
  void trace(const LoadedJob& job, std::vector<Bundle> bundles,
             const std::shared_ptr<PageFetcher::Ready>& parked);
  void finish_turn(const LoadedJob& job, TraceOutput output, Duration length);
  void drop_abandoned();
  void drop_strays();

  WorkerContext& context_;
  JobLoader& loader_;
  BatchRouter& router_;
  RayInbox inbox_;
  PageFetcher pages_;
  Home home_;
  Replicators replicators_;

  std::vector<std::shared_ptr<BundleTracer>> spare_tracers_;
  ThreadMeter meter_;
  Duration busy_noted_{};
  bool will_pump_ = false;
  bool will_pump_later_ = false;
  Instant next_short_turn_;
  Instant last_preview_turn_;
  Backpressure backpressure_;
  std::set<uint32_t> stray_jobs_;  // Had rays here, and were not in the plan, at the last look.
  Lifetime lifetime_;
};

}  // namespace ferry
