#pragma once

#include "coordinator/common/context.h"
#include "coordinator/membership/member.h"

namespace ferry {

// Decides which workers are up. One is down if its process is gone, if it has been silent or deaf
// for some seconds, if its disk hangs, or if it and its peers cannot reach each other.
//
// A mistake costs time and nothing else, but so does every moment for which a death goes unnoticed.
// Silence alone cannot tell a dead worker from a busy one, so a silent worker's port is probed: its
// kernel answers for it however busy it is.
class FailureDetector {
 public:
  static constexpr Duration kSilenceLimit = 3s;

  FailureDetector(LeaderContext& context, std::vector<Member>& members)
      : context_(context), members_(members) {}

  void hear(Member& member, const pb::Heartbeat& heartbeat);
  // Sets each member's `up`.
  void review();
  // It is up, or is down for a reason other than having stopped.
  bool seems_to_run(const Member& member) const;

 private:
  void review_member(Member& member, Instant now, Duration gap);
  void probe_domain_of(Member& member);
  void probe(Member& member);
  void bench_a_cut_off_worker();
  void find_hung_disks();

  LeaderContext& context_;
  std::vector<Member>& members_;
  const Instant started_at_ = context_.runtime.now();
  Instant last_review_ = started_at_;
  int probes_left_ = 0;  // In this review.
  std::optional<Instant> links_broken_since_;
  Lifetime lifetime_;
};

}  // namespace ferry
