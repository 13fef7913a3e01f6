#pragma once

#include <set>

#include "worker/common/context.h"

namespace ferry {

// A worker's half of its talk with the leader. Each heartbeat carries the reports that the leader
// has not acknowledged, so a lost message, a restart or a new leader needs no special case. Plans
// from any but the newest term are ignored.
//
// A leader that knows nothing of this worker is told of its finished jobs a page at a time, the
// newest first, so that no heartbeat is large however many images the farm keeps.
class LeaderLink {
 public:
  struct Handlers {
    std::function<void(const pb::Plan&)> on_plan;
    std::function<void(pb::Heartbeat&)> describe_health;
    std::function<pb::SceneReport(const std::string& scene)> report_scene;
    std::function<pb::JobReport(JobId)> report_job;
    // The leader has none of the reports on jobs, so each must be touched or deferred again.
    std::function<void()> on_reports_lost;
  };

  LeaderLink(WorkerContext& context, Handlers handlers);

  void receive(const Address& from, const pb::Plan& plan);

  // The report has changed, and should go soon.
  void touch_scene(const std::string& scene);
  void touch_job(JobId job);
  // Sends the reports that have changed without the wait that a big farm otherwise has. After a
  // short burst it waits as usual, so a flood of small jobs at most doubles the heartbeats.
  void beat_now();
  // The leader has not had this report, and need not have it soon.
  void defer_job(JobId job) { deferred_.insert(job); }
  bool is_deferred(JobId job) const { return deferred_.contains(job); }
  void forget_scene(const std::string& scene) { scenes_.erase(scene); }
  void forget_job(JobId job);
  // Whether the leader of the newest term has yet to say how things should be.
  bool awaits_first_plan() const { return revision_ == 0; }

  void say_goodbye(std::function<void()> on_heard);

 private:
  void beat_soon();
  void beat_by(Instant time);
  void beat();
  void add_reports(pb::Heartbeat& heartbeat);

  WorkerContext& context_;
  Handlers handlers_;
  const uint64_t incarnation_;
  uint64_t term_ = 0;
  uint64_t revision_ = 0;
  uint64_t sequence_ = 1;
  uint64_t acknowledged_ = 0;
  std::map<std::string, uint64_t> scenes_;  // When each report last changed.
  std::map<JobId, uint64_t> jobs_;          // The same, until it is acknowledged.
  std::set<JobId> deferred_;
  uint64_t last_page_ = 0;  // The sequence number at which the last page of those ended.
  Instant last_beat_;
  Instant last_plan_;
  Instant early_beats_refilled_;
  Instant beat_due_ = Instant::max();
  std::function<void()> on_farewell_;  // Once it has said goodbye.
  Lifetime lifetime_;
};

}  // namespace ferry
