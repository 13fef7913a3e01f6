#pragma once

#include <set>

#include "protocol/control.pb.h"
#include "protocol/terms.h"

namespace ferry {

// The set of jobs for which a worker has tile states or a plan. Comparing it with the leader's list
// shows which jobs have closed, and which have expired and can be deleted. A job's earlier stages
// are not listed: each expires when its job closes.
class KnownJobs {
 public:
  struct Changes {
    std::vector<JobId> closed;   // They have no plan any more.
    std::vector<JobId> expired;  // The farm no longer keeps their images.
  };

  void add_stored(JobId job) { all_.insert(job); }
  void add_planned(JobId job);
  Changes apply(const pb::JobList& list);

  const std::set<JobId>& all() const { return all_; }
  bool is_open(JobId job) const { return open_.contains(job); }

 private:
  std::set<JobId> all_;
  std::set<JobId> open_;
  // Jobs that the leader does not list. Each expires once the list can be trusted.
  std::set<JobId> unlisted_;
};

}  // namespace ferry
