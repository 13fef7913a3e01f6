#pragma once

#include <deque>

#include "worker/inbox/bundle.h"
#include "worker/jobs/job_loader.h"
#include "worker/status/job_stats.h"
#include "worker/textures/page_queues.h"
#include "worker/textures/parked_hit.h"

namespace ferry {

// Gets the texture pages that parked hits are waiting for, from the workers that serve the regions
// they are stored with, this one included, or from a peer that such a worker names. A page is asked
// for once however many hits want it, and a hit waits for its own pages only. Every hit comes back
// ready or is reported lost, unless its job stops. A busy source only delays hits: they are lost
// only if their page has gone on failing for seconds.
class PageFetcher {
 public:
  // Hits of one job that can now be shaded.
  struct Ready {
    Bundle hits;
    HeldTexels texels;
  };
  struct Handlers {
    std::function<void()> on_change;
    std::function<void(const Ticket&)> on_lost;
    // The job needs a page that was pushed wrong, so that no asking can help.
    std::function<void(JobId, const std::string& reason)> on_malformed;
  };

  PageFetcher(const WorkerContext& context, JobStats& stats, const JobLoader& loader,
              PageCache& cache, Handlers handlers);

  void park(std::vector<ParkedHit> hits);
  // Up to `most` hits, or null. Their job is ready.
  std::shared_ptr<Ready> take_ready(size_t most);

  size_t waiting_memory() const { return memory_; }
  size_t waiting_hits() const { return hits_; }

 private:
  struct Wanted {
    uint32_t job = 0;    // For which it is fetched,
    uint32_t asset = 0;  // and of that job's scene.
    int failures = 0;
    Instant first_failure;
    pb::ReadPages::Mode mode = pb::ReadPages::MAY_REFER;
    WorkerNumber referral = kNoWorker;  // Who to ask, in the mode IF_CACHED.
    std::vector<ParkedHit> hits;
  };

  void release(const ParkedHit& hit);
  void place(ParkedHit hit);
  void ask_more();
  WorkerNumber source_of(const Wanted& wanted) const;
  void call(const PageQueues::Call& call);
  void finish(const PageQueues::Call& call, const pb::Response& response);
  void take_reply(const std::vector<PageName>& pages, const pb::Response& response);
  void condemn(const PageName& name);
  void follow_referral(const PageName& name, WorkerNumber peer);
  void accept(const PageName& name, ByteView page);
  void fail(const PageName& name);
  void give_up(const PageName& name);

  const WorkerContext& context_;
  JobStats& stats_;
  const JobLoader& loader_;
  PageCache& cache_;
  Handlers handlers_;
  std::map<PageName, Wanted> wanted_;  // Each is in `unasked_`, in `queues_` or in a call.
  std::deque<PageName> unasked_;       // Its source has yet to be chosen.
  PageQueues queues_;
  std::deque<ParkedHit> ready_;
  size_t hits_ = 0;
  size_t memory_ = 0;  // Of all the hits here.
};

}  // namespace ferry
