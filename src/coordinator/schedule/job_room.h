#pragma once

#include "coordinator/jobs/job.h"

namespace ferry {

// Shares out the workers' room for tiles among the jobs that need tracing. Admission keeps their
// sum within the room that there is then. But workers leave, and with a store jobs are taken while
// there are none, so the sum may come to be far more than the disks hold.
//
// Jobs that are under way are served first, and then the oldest. The others wait until there is
// room for all that they may write, and meanwhile hold none that the first job, its scene or a
// repair needs. One that is too large for the workers holds none at all, and is passed over.
class JobRoom {
 public:
  JobRoom(LeaderContext& context, const Membership& membership)
      : context_(context), membership_(membership) {}

  // Sets each job's Job::Room. `able` has the sorted numbers of those that have no obstacle.
  void review(const std::map<uint32_t, Job*>& jobs, const std::vector<uint32_t>& able);

 private:
  // Bytes of disk are for all the copies.
  struct Supply {
    uint64_t spare = 0;
    uint64_t free = 0;
    uint64_t utmost = 0;
    uint64_t attainable = 0;  // Once all has gone that the farm may ever delete by itself.
    uint64_t tiles = 0;
  };
  struct Demand {
    Job* job = nullptr;
    uint64_t least = 0;  // For one state of each tile.
    uint64_t most = 0;   // For two.
    Job::Room room{};
  };

  Supply measure() const;
  std::vector<Demand> list_demands(const std::map<uint32_t, Job*>& jobs,
                                   const Supply& supply) const;
  std::string why_too_large(const Demand& demand, const Supply& supply) const;
  bool is_able(const Demand& demand) const;
  // Returns true if any job has room.
  bool grant(std::vector<Demand>& demands, const Supply& supply) const;
  // Returns the job that it serves, if any.
  const Demand* serve_the_first(std::vector<Demand>& demands) const;
  void break_deadlock(const std::vector<Demand>& demands, const Demand* first);
  void give_up_full_domains(uint64_t bytes) const;

  LeaderContext& context_;
  const Membership& membership_;
  std::vector<uint32_t> able_;
  uint64_t membership_revision_ = 0;
  Instant next_review_;
  Instant last_moving_ =
      context_.runtime.now();              // When some job last had room, or none waited for it.
  std::map<uint32_t, Instant> sent_back_;  // When each was put last, for blocking the others.
};

}  // namespace ferry
