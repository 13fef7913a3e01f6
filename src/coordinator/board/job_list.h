#pragma once

#include <deque>
#include <set>

#include "coordinator/common/context.h"

namespace ferry {

// Tells the workers which jobs the farm keeps and which are open. A worker is sent only the jobs
// that have come or gone since its last plan, unless it is new to this leader or far behind.
class JobList {
 public:
  explicit JobList(LeaderContext& context) : context_(context) {}

  void add(JobId job);
  void remove(JobId job);
  void set_open(uint32_t number, bool is_open);
  // Tells the workers once they may delete the jobs that are not listed.
  void review();

  void add_to_plan(uint64_t since, pb::Plan& plan) const;

 private:
  friend class Invariants;

  struct Change {
    uint64_t revision;
    JobId job;
    bool is_added;
  };

  bool may_lack_jobs() const;
  void note(JobId job, bool is_added);

  LeaderContext& context_;
  std::vector<JobId> jobs_;  // Sorted.
  std::set<uint32_t> open_;
  std::deque<Change> changes_;
  uint64_t changes_known_since_ = 1;
  uint64_t revision_ = 1;
  bool may_have_lacked_jobs_ = false;
};

}  // namespace ferry
