#pragma once

#include <deque>
#include <list>

#include "worker/inbox/bundle.h"
#include "worker/jobs/job_loader.h"
#include "worker/status/job_stats.h"
#include "worker/textures/page_queues.h"
#include "worker/textures/parked_hit.h"

namespace ferry {

// Fetches the texture pages that parked hits wait for. A page comes from the server of the region
// that its texture is stored with, or for every other texture from that region's supplier. Either
// may be this worker, and is called the page's server here. If it is too busy, the page comes
// through the proxies of page_proxies.h. A page is requested once however many hits want it, and a
// hit waits only for its own pages. Every hit becomes ready or is reported lost, unless its job
// stops. A source that is busy or silent only delays hits: they are lost only if their page has
// been refused repeatedly for seconds.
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
    // The job needs a page that was already malformed when it was pushed, so no retry can help.
    std::function<void(JobId, const std::string& reason)> on_malformed;
  };

  PageFetcher(const WorkerContext& context, JobStats& stats, const JobLoader& loader,
              PageCache& cache, Handlers handlers);

  void park(std::vector<ParkedHit> hits);
  // Call it after each plan, which may have given a page a server.
  void review();
  // Fetches a page into the cache for a peer whose proxy this worker is. `done` is called once,
  // when the page is there or has failed, and at once if too many wait already. Then call
  // `ask_more`.
  void want_for_a_peer(const PageName& page, WorkerNumber server, bool is_urgent,
                       Runtime::Task done);
  void ask_more();
  // Returns up to `most` hits of one job that is ready, or null if there are none. It takes no more
  // once their lookups have `most_bytes`.
  std::shared_ptr<Ready> take_ready(size_t most, size_t most_bytes = SIZE_MAX);
  // Reports a source that has kept the job waiting for very long.
  void describe(uint32_t job, pb::JobReport& report) const;

  void for_each_ticket(const auto& visit) const {
    for (const auto& [page, wanted] : wanted_) {
      for (const ParkedHit& hit : wanted.hits) visit(hit.ticket);
    }
    for (const ParkedHit& hit : ready_) visit(hit.ticket);
  }
  size_t waiting_memory() const { return memory_; }
  size_t waiting_memory(uint32_t job) const;
  size_t waiting_hits() const { return hits_; }
  // Of all the pages that it has had from peers.
  uint64_t fetched_bytes() const { return fetched_bytes_; }

 private:
  struct Wanted {
    uint32_t job = 0;    // The job for which the page is fetched, or zero if only peers want it.
    uint32_t asset = 0;  // The texture's number in that job's scene.
    WorkerNumber server = kNoWorker;  // As a peer has named it.
    bool is_urgent = false;
    int failures = 0;
    Instant first_failure;
    pb::ReadPages::Mode mode = pb::ReadPages::MAY_DECLINE;
    WorkerNumber proxy = kNoWorker;  // The peer to ask, in the mode AS_PROXY.
    std::vector<ParkedHit> hits;
    std::vector<Runtime::Task> peers;
  };
  struct Asked {
    PageQueues::Call call;
    Address address;
    uint32_t job = 0;
    Instant at;
  };

  void release(const ParkedHit& hit);
  void place(ParkedHit hit);
  bool is_busy(WorkerNumber server) const;
  void choose_mode(const PageName& name, Wanted& wanted) const;
  WorkerNumber server_of(const Wanted& wanted) const;
  WorkerNumber source_of(const Wanted& wanted) const;
  bool has_moved(const PageQueues::Call& call) const;
  void take_back(const PageQueues::Call& call);
  void call(const PageQueues::Call& call);
  void hear(const Asked& asked, const pb::Response& response);
  void finish(const PageQueues::Call& call, const pb::Response& response);
  void take_reply(const PageQueues::Call& call, const pb::Response& response);
  void condemn(const PageName& name);
  void tell_peers(Wanted& wanted);
  void accept(const PageName& name, ByteView page);
  void fail(const PageName& name);
  void give_up(const PageName& name);

  const WorkerContext& context_;
  JobStats& stats_;
  const JobLoader& loader_;
  PageCache& cache_;
  Handlers handlers_;
  std::map<PageName, Wanted> wanted_;  // Each is in one of the next three, or in a call.
  std::deque<PageName> unasked_;       // The pages whose source has not been chosen yet.
  std::vector<PageName> stranded_;     // Those of held jobs that have no server for now.
  PageQueues queues_;
  std::list<Asked> asked_;  // The calls that are out, the oldest first.
  std::deque<ParkedHit> ready_;
  std::map<WorkerNumber, Instant> declined_at_;  // When each server was last too busy.
  size_t waiting_peers_ = 0;
  uint64_t fetched_bytes_ = 0;
  size_t hits_ = 0;
  size_t memory_ = 0;
  std::map<uint32_t, size_t> memory_by_job_;  // Only for those that have hits here.
};

}  // namespace ferry
