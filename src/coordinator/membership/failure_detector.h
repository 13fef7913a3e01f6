#pragma once

#include "coordinator/common/context.h"
#include "coordinator/membership/member.h"

namespace ferry {

// Gathers the evidence that a worker is down: that its process is gone, that for some seconds it
// has sent no heartbeat or received no plan, or that its disk hangs.
//
// A false alarm costs only time, but so does every moment for which a death goes unnoticed. Silence
// alone cannot tell a dead worker from a busy one. So a silent worker's port is probed: the
// operating system accepts the connection however busy the process is.
class FailureDetector {
 public:
  FailureDetector(LeaderContext& context, std::vector<Member>& members)
      : context_(context), members_(members) {}

  void hear(Member& member, const pb::Heartbeat& heartbeat);
  void review();
  // Whether the worker is up, or is down although its process still runs.
  bool seems_to_run(const Member& member) const;
  Duration silence_limit(const Member& member) const;
  // How much longer than usual it now waits, because the workers are short of CPU time.
  Duration allowance() const { return silence_limit_ - kLeastSilence; }

 private:
  void review_silence_limit();
  void review_member(Member& member, Instant now, Duration gap);
  void probe_domain_of(Member& member);
  void probe(Member& member);
  void find_hung_disks();

  LeaderContext& context_;
  std::vector<Member>& members_;
  const Instant started_at_ = context_.runtime.now();
  Instant last_review_ = started_at_;
  Duration silence_limit_ = kLeastSilence;
  int probes_left_ = 0;  // In this review.
  Lifetime lifetime_;
};

}  // namespace ferry
