#pragma once

#include "coordinator/board/job_list.h"
#include "coordinator/jobs/job.h"

namespace ferry {

// Decides which jobs are open. The leader spends time only on open jobs.
//
// A job is open until it has ended, and afterwards while clients read it or its tiles need repair.
// When a worker comes or goes, the finished images are audited, a few in each tick. Those that are
// short of copies are opened, a few dozen at a time, and their keepers then copy the tiles as they
// do for any job. So a tick costs the same however many images the farm keeps. Each kind of errand
// has places of its own, so that none waits for jobs that are stuck on another.
class OpenJobs {
 public:
  OpenJobs(LeaderContext& context, const Membership& membership, std::map<uint32_t, Job>& all,
           JobList& list)
      : context_(context), membership_(membership), all_(all), list_(list) {}

  // By number.
  const std::map<uint32_t, Job*>& jobs() const { return open_; }
  // Opens the job if it is closed, and keeps it open for some seconds.
  void use(Job& job);
  // Closes the finished jobs that were used least recently, while too many are open, or too large.
  void make_room();
  void forget(uint32_t number);
  // Closes the job, and has the workers leave its image to the store.
  void evict(Job& job);
  // Closes the jobs that need nothing more, and opens some that need repair.
  void review();

  void add_to_plan(WorkerNumber worker, uint64_t since, pb::Plan& plan) const;

  // Returns the patches of the last job with this view, or null if the leader remembers none.
  const Patches* patches_for(const std::string& view) const;

 private:
  using Errand = KeptImage::Errand;
  struct Stay {
    Instant last_used;
    Instant repair_deadline;
    std::optional<Errand> errand;  // That for which it has a place.
  };

  void open(Job& job);
  void close(Job& job);
  bool has_a_place_for(Errand errand) const;
  void give_a_place(const Job& job, Errand errand);
  bool stays_open(const Job& job);
  void close_some();
  uint32_t find_first_accounted() const;
  void audit_some();
  void audit(Job& job);

  LeaderContext& context_;
  const Membership& membership_;
  std::map<uint32_t, Job>& all_;
  JobList& list_;
  std::map<uint32_t, Job*> open_;
  std::map<uint32_t, Stay> stays_;  // One for each open job.
  // The open jobs, each with its `plan_revision` as it was at the plans' revision `listed_at_`. So
  // a plan need not ask each job of a deep queue whether it has news.
  mutable std::vector<std::pair<uint64_t, const Job*>> revisions_;
  mutable std::optional<uint64_t> listed_at_;
  // When to retry each job whose repair timed out, unless its copies change before then.
  std::map<uint32_t, Instant> retry_at_;
  uint32_t first_accounted_ = 0;  // Jobs before this place keep only the sums of their accounts.
  uint32_t cursor_ = 0;           // The last job audited. The audit goes from new jobs to old.
  std::map<Errand, uint64_t> weights_;                 // Of the jobs that have places.
  int64_t tiles_left_ = 0;                             // What is left of this tick's budget.
  std::deque<std::pair<std::string, Patches>> views_;  // Closed jobs' patches, newest first.
};

}  // namespace ferry
