#pragma once

#include <set>

#include "coordinator/membership/lag_finder.h"

namespace ferry {

// Rays need a path between every two workers. When two machines that the leader hears cannot reach
// each other, the one that is cut from more machines is put in quarantine, with all its workers:
// each of them would inherit the same dead trunk, and have to find that out afresh.
//
// A worker comes back once it has had an answer from each of its accusers that is in service. So if
// the fault is one worker's, its housemates are soon back. And a cut within a machine is blamed on
// one worker, so a farm that has one machine loses no more than it must.
//
// Here a machine is the workers of one host that are in one failure domain.
class CutFinder {
 public:
  CutFinder(Runtime& runtime, std::vector<Member>& members, const LagFinder& lags)
      : runtime_(runtime), members_(members), lags_(lags) {}

  void hear(Member& member, const pb::Heartbeat& heartbeat);
  // A link must have been broken for `allowance` longer than usual.
  void review(Duration allowance);

  // Whether some worker that could take copies from this one is not known to be cut from it.
  bool has_an_heir(const Member& member) const;
  // Keeps new copies off the machines that a slow handover may be waiting for.
  void review_heirs();

 private:
  using Workers = std::set<WorkerNumber>;
  using Links = std::map<WorkerNumber, Workers>;  // Each is listed at both its ends.
  struct Suspect {
    Workers workers;
    Workers accusers;
    size_t live_cuts = 0;  // The machines in service that it is cut from, and its own housemates.
    size_t cuts = 0;       // With those that it keeps out.
  };

  bool are_housemates(WorkerNumber a, WorkerNumber b) const;
  bool is_heard(const Member& member) const;
  Workers unreached_by(const Member& member) const;
  bool is_cut_from(const Member& member, WorkerNumber other) const;
  Links review_quarantines();
  Links find_broken_links(Duration patience) const;
  Suspect suspect_around(WorkerNumber worker, const Links& broken, const Links& kept_out) const;
  size_t count_domains(const Workers& without, const Workers& with = {}) const;
  bool change_places(const Links& kept_out);
  std::string describe(const Suspect& suspect) const;
  void quarantine(const Suspect& suspect, const Links& broken);

  Runtime& runtime_;
  std::vector<Member>& members_;
  const LagFinder& lags_;
};

}  // namespace ferry
