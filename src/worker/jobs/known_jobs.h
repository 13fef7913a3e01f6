#pragma once

#include <set>

#include "protocol/control.pb.h"
#include "protocol/terms.h"

namespace ferry {

// The jobs of which a worker has states or plans, kept in step with the leader's list of jobs.
class KnownJobs {
 public:
  struct Changes {
    std::vector<JobId> closed;   // They have no plan any more.
    std::vector<JobId> expired;  // The farm no longer keeps them.
  };

  void add_stored(JobId job);
  void add_planned(JobId job);
  Changes apply(const pb::JobList& list);

  const std::set<JobId>& all() const { return all_; }
  bool is_open(JobId job) const { return open_.contains(job); }
  // The highest that any leader has told it, or that its disk implies.
  uint32_t next_job() const { return next_job_; }

 private:
  std::set<JobId> all_;
  std::set<JobId> open_;
  // The leader does not list these, and has not given out their numbers yet either.
  std::set<JobId> unlisted_;
  uint32_t next_job_ = 0;
};

}  // namespace ferry
