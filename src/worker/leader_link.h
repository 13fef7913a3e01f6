#pragma once

#include <set>

#include "worker/common/context.h"

namespace ferry {

// A worker's side of its exchange with the leader: it sends heartbeats and receives plans. Each
// heartbeat repeats the reports that the leader has not acknowledged, so a lost message, a restart
// or a new leader needs no special case. Plans from an older term are ignored, and so are those of
// a second leader of the same term. A plan that gives the worker another farm or number is never
// applied: the worker starts afresh.
//
// A leader that knows nothing of this worker is told of its finished jobs a page at a time, newest
// first, so that heartbeats stay small however many images the farm keeps.
class LeaderLink {
 public:
  struct Handlers {
    std::function<void(const pb::Plan&)> on_plan;
    std::function<void(pb::Heartbeat&)> describe_health;
    std::function<pb::SceneReport(const std::string& scene)> report_scene;
    std::function<pb::JobReport(JobId)> report_job;
    // The leader has lost all job reports. Call `touch_job` or `defer_job` for each job again.
    std::function<void()> on_reports_lost;
  };

  LeaderLink(WorkerContext& context, Handlers handlers);

  void receive(const Address& from, const pb::Plan& plan);

  // These two mark a report as changed, so that it is sent soon.
  void touch_scene(const std::string& scene);
  void touch_job(JobId job);
  // Call it every second with the jobs that are being traced. Their accounts make up most of their
  // reports, so on a farm of thousands those are sent only every few seconds, when they are wanted.
  void offer_accounts(std::span<const JobId> traced);
  bool wants_accounts() const;
  // Sends a heartbeat now, without the spacing that heartbeats have on a big farm. A token bucket
  // limits this, so a flood of small jobs at most doubles the heartbeats.
  void beat_now();
  // Queues a finished job's report, to be sent in a later page.
  void defer_job(JobId job) { deferred_.insert(job); }
  bool is_deferred(JobId job) const { return deferred_.contains(job); }
  void forget_scene(const std::string& scene) { scenes_.erase(scene); }
  void forget_job(JobId job);
  // Whether no plan has come yet from the newest leader.
  bool awaits_first_plan() const { return revision_ == 0; }

  void give_notice(std::function<void()> may_go);
  void say_goodbye(std::function<void()> on_heard);

 private:
  bool is_led() const;
  void go();
  void start_afresh(const std::string& reason);
  void beat_soon();
  void beat();
  void add_reports(pb::Heartbeat& heartbeat);

  WorkerContext& context_;
  Handlers handlers_;
  const uint64_t incarnation_;
  uint64_t term_ = 0;
  uint64_t leadership_ = 0;
  uint64_t revision_ = 0;
  uint64_t sequence_ = 1;
  uint64_t acknowledged_ = 0;
  std::map<std::string, uint64_t> scenes_;  // The sequence number of each report's last change.
  std::map<JobId, uint64_t> jobs_;          // Likewise, but only until the change is acknowledged.
  std::set<JobId> deferred_;
  uint64_t last_page_ = 0;  // The sequence number that ended the last page of deferred reports.
  const Instant started_ = context_.runtime.now();
  Instant last_beat_;
  int last_states_ = 0;  // The tile states in the last heartbeat.
  size_t seconds_without_accounts_ = 0;
  bool are_accounts_due_ = false;
  Instant last_plan_;
  std::map<Address, Instant> greetings_;  // From standbys, which find out if they can reach it.
  bool has_data_ = true;                  // As of the last heartbeat.
  Instant early_beats_refilled_;
  Alarm next_beat_{context_.runtime, [this] { beat(); }};
  bool is_starting_afresh_ = false;
  std::function<void()> may_go_;       // Set once the worker has given notice.
  std::function<void()> on_farewell_;  // Set once the worker has said goodbye.
  Lifetime lifetime_;
};

}  // namespace ferry
